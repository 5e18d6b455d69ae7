<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <groupId>dev.orderpipe</groupId>
  <artifactId>orderpipe-parent</artifactId>
  <version>0.1.0-SNAPSHOT</version>
  <packaging>pom</packaging>
  <description>A replicated order pipeline</description>

  <modules>
    <module>core/io</module>
    <module>core/protocol</module>
    <module>core/transport</module>
    <module>core/config</module>
    <module>core/multicast</module>
    <module>core/feed</module>
    <module>core/consensus</module>
    <module>core/control</module>
    <module>core/sequencer</module>
    <module>core/recorder</module>
    <module>core/storage</module>
    <module>core/replica</module>
    <module>core/stages</module>
    <module>server/node</module>
    <module>server/supervisor</module>
    <module>server/monitor</module>
    <module>server/audit</module>
    <module>server/cli</module>
    <module>clients/client</module>
    <module>clients/gateway</module>
    <module>clients/examples</module>
    <module>testing/simulated-io</module>
    <module>testing/workload</module>
    <module>testing/chaos</module>
    <module>testing/simulator</module>
    <module>testing/system-tests</module>
    <module>benchmarks</module>
  </modules>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <maven.compiler.release>25</maven.compiler.release>
    <output.directory>target</output.directory>
    <errorprone.options>-XepExcludedPaths:.*/target/generated-.*</errorprone.options>
    <nullaway.options>-Xep:NullAway:ERROR -XepOpt:NullAway:AnnotatedPackages=dev.orderpipe -XepOpt:NullAway:ExcludedFieldAnnotations=picocli.CommandLine.[A-Za-z]+</nullaway.options>
    <argLine>-XX:+UseSerialGC --enable-native-access=ALL-UNNAMED</argLine>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-io</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-simulated-io</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-transport</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-config</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-control</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-supervisor</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-monitor</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-audit</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-chaos</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-protocol</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-multicast</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-feed</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-consensus</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-sequencer</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-recorder</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-storage</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-replica</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-stages</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-node</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-client</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-gateway</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-examples</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-workload</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-cli</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.orderpipe</groupId>
        <artifactId>orderpipe-simulator</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.agrona</groupId>
        <artifactId>agrona</artifactId>
        <version>2.6.0</version>
      </dependency>
      <dependency>
        <groupId>com.dynatrace.hash4j</groupId>
        <artifactId>hash4j</artifactId>
        <version>0.31.0</version>
      </dependency>
      <dependency>
        <groupId>com.github.luben</groupId>
        <artifactId>zstd-jni</artifactId>
        <!-- Our calls use JNI in this version. 1.5.7-24 links foreign functions for 1 s of CPU time
             in every node; see journal/restart-time.md. -->
        <version>1.5.7-18</version>
        <classifier>cloud</classifier>
      </dependency>
      <dependency>
        <groupId>org.tomlj</groupId>
        <artifactId>tomlj</artifactId>
        <version>2.2.0</version>
      </dependency>
      <dependency>
        <groupId>org.hdrhistogram</groupId>
        <artifactId>HdrHistogram</artifactId>
        <version>2.2.2</version>
      </dependency>
      <dependency>
        <groupId>org.apache.commons</groupId>
        <artifactId>commons-csv</artifactId>
        <version>1.14.1</version>
      </dependency>
      <dependency>
        <groupId>info.picocli</groupId>
        <artifactId>picocli</artifactId>
        <version>4.7.7</version>
      </dependency>
      <dependency>
        <groupId>org.quickfixj</groupId>
        <artifactId>quickfixj-core</artifactId>
        <version>2.3.1</version>
      </dependency>
      <dependency>
        <groupId>org.quickfixj</groupId>
        <artifactId>quickfixj-messages-fix44</artifactId>
        <version>2.3.1</version>
      </dependency>
      <!-- QuickFIX/J brings 2.1.4, which lacks later security fixes. -->
      <dependency>
        <groupId>org.apache.mina</groupId>
        <artifactId>mina-core</artifactId>
        <version>2.1.13</version>
      </dependency>
      <dependency>
        <groupId>com.fasterxml.jackson.core</groupId>
        <artifactId>jackson-databind</artifactId>
        <version>2.23.0</version>
      </dependency>
      <dependency>
        <groupId>org.slf4j</groupId>
        <artifactId>slf4j-api</artifactId>
        <version>2.0.20</version>
      </dependency>
      <dependency>
        <groupId>ch.qos.logback</groupId>
        <artifactId>logback-classic</artifactId>
        <version>1.6.8</version>
      </dependency>
      <dependency>
        <groupId>com.tngtech.archunit</groupId>
        <artifactId>archunit</artifactId>
        <version>1.5.1</version>
      </dependency>
      <dependency>
        <groupId>org.junit</groupId>
        <artifactId>junit-bom</artifactId>
        <version>5.14.5</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency>
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
      <version>1.0.1</version>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.27.7</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>net.jqwik</groupId>
      <artifactId>jqwik</artifactId>
      <version>1.9.3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <directory>${project.basedir}/${output.directory}</directory>
    <pluginManagement>
      <plugins>
        <plugin>
          <artifactId>maven-clean-plugin</artifactId>
          <version>3.5.0</version>
        </plugin>
        <plugin>
          <artifactId>maven-dependency-plugin</artifactId>
          <version>3.11.0</version>
        </plugin>
        <plugin>
          <artifactId>maven-jar-plugin</artifactId>
          <version>3.5.1</version>
        </plugin>
        <plugin>
          <artifactId>maven-resources-plugin</artifactId>
          <version>3.5.0</version>
        </plugin>
        <plugin>
          <groupId>org.codehaus.mojo</groupId>
          <artifactId>exec-maven-plugin</artifactId>
          <version>3.6.4</version>
        </plugin>
      </plugins>
    </pluginManagement>
    <plugins>
      <!-- Compiles and tests on an installed JDK 25, whichever JDK runs Maven. -->
      <plugin>
        <artifactId>maven-toolchains-plugin</artifactId>
        <version>3.3.0</version>
        <executions>
          <execution>
            <goals>
              <goal>select-jdk-toolchain</goal>
            </goals>
            <configuration>
              <version>[25,)</version>
              <useJdk>Never</useJdk>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
        <configuration>
          <fork>true</fork>
          <compilerArgs>
            <!-- Linking a string concatenation on first use stalls a polling thread for milliseconds. -->
            <arg>-XDstringConcat=inline</arg>
            <!-- javac exits before optimizing compilation or a concurrent collector pays off. -->
            <arg>-J-XX:TieredStopAtLevel=1</arg>
            <arg>-J-XX:+UseSerialGC</arg>
            <arg>-J-Xms256m</arg>
          </compilerArgs>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <properties>
            <configurationParameters>
              jqwik.database = target/jqwik-database
              jqwik.reporting.onlyfailures = true
            </configurationParameters>
          </properties>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- Static analysis and the format check. -Dquick skips them. -->
    <profile>
      <id>lint</id>
      <activation>
        <property>
          <name>!quick</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <compilerArgs combine.children="append">
                <arg>-Werror</arg>
                <!-- cast: generated codecs contain redundant casts. -->
                <arg>-Xlint:all,-cast,-classfile,-path,-processing,-serial</arg>
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.api=ALL-UNNAMED</arg>
                <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.file=ALL-UNNAMED</arg>
                <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.main=ALL-UNNAMED</arg>
                <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.model=ALL-UNNAMED</arg>
                <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.parser=ALL-UNNAMED</arg>
                <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.processing=ALL-UNNAMED</arg>
                <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.tree=ALL-UNNAMED</arg>
                <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.util=ALL-UNNAMED</arg>
                <arg>-J--add-opens=jdk.compiler/com.sun.tools.javac.code=ALL-UNNAMED</arg>
                <arg>-J--add-opens=jdk.compiler/com.sun.tools.javac.comp=ALL-UNNAMED</arg>
              </compilerArgs>
              <annotationProcessorPaths>
                <path>
                  <groupId>com.google.errorprone</groupId>
                  <artifactId>error_prone_core</artifactId>
                  <version>2.53.0</version>
                </path>
                <path>
                  <groupId>com.uber.nullaway</groupId>
                  <artifactId>nullaway</artifactId>
                  <version>0.14.4</version>
                </path>
              </annotationProcessorPaths>
            </configuration>
            <executions>
              <execution>
                <id>default-compile</id>
                <configuration>
                  <compilerArgs combine.children="append">
                    <arg>-Xplugin:ErrorProne ${errorprone.options} ${nullaway.options}</arg>
                  </compilerArgs>
                </configuration>
              </execution>
              <execution>
                <id>default-testCompile</id>
                <configuration>
                  <compilerArgs combine.children="append">
                    <arg>-Xplugin:ErrorProne ${errorprone.options} -Xep:NullAway:OFF</arg>
                  </compilerArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>exec-maven-plugin</artifactId>
            <inherited>false</inherited>
            <executions>
              <execution>
                <id>check-format</id>
                <phase>verify</phase>
                <goals>
                  <goal>exec</goal>
                </goals>
                <configuration>
                  <executable>${project.basedir}/scripts/format</executable>
                  <commandlineArgs>--check</commandlineArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>

    <!--
      Generates codecs from src/main/sbe/*.xml. They are retargeted from Agrona's buffers, which
      need a JVM flag, to dev.orderpipe.protocol.Buffer.
    -->
    <profile>
      <id>sbe</id>
      <activation>
        <file>
          <exists>${basedir}/src/main/sbe</exists>
        </file>
      </activation>
      <properties>
        <sbe.directory>${project.build.directory}/generated-sources/sbe</sbe.directory>
      </properties>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-antrun-plugin</artifactId>
            <version>3.1.0</version>
            <dependencies>
              <dependency>
                <groupId>uk.co.real-logic</groupId>
                <artifactId>sbe-tool</artifactId>
                <version>1.38.1</version>
              </dependency>
            </dependencies>
            <executions>
              <execution>
                <id>generate-codecs</id>
                <phase>generate-sources</phase>
                <goals>
                  <goal>run</goal>
                </goals>
                <configuration>
                  <target xmlns:unless="ant:unless">
                    <fileset id="schemas" dir="src/main/sbe" includes="*.xml"/>
                    <pathconvert property="schema.paths" refid="schemas" pathsep="' '"/>
                    <uptodate property="codecs.current" targetfile="${sbe.directory}/timestamp">
                      <srcfiles refid="schemas"/>
                    </uptodate>
                    <sequential unless:set="codecs.current">
                      <delete dir="${sbe.directory}"/>
                      <java classname="uk.co.real_logic.sbe.SbeTool"
                            classpathref="maven.plugin.classpath" fork="true" failonerror="true">
                        <jvmarg line="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC"/>
                        <jvmarg value="--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED"/>
                        <sysproperty key="sbe.output.dir" value="${sbe.directory}"/>
                        <sysproperty key="sbe.validation.stop.on.error" value="true"/>
                        <sysproperty key="sbe.xinclude.aware" value="true"/>
                        <arg line="'${schema.paths}'"/>
                      </java>
                      <replaceregexp match="\b(org\.agrona\.)?(Mutable)?DirectBuffer\b"
                                     replace="dev.orderpipe.protocol.Buffer" flags="g">
                        <fileset dir="${sbe.directory}"/>
                      </replaceregexp>
                      <!-- A Buffer cannot be a slice, so remove the accessors that create one. -->
                      <replaceregexp match="public void wrap\w+\([^)]* wrapBuffer\)\s*\{[^}]*\}"
                                     replace="" flags="g">
                        <fileset dir="${sbe.directory}"/>
                      </replaceregexp>
                      <replace dir="${sbe.directory}" value="new byte[0]"
                               token="org.agrona.collections.ArrayUtil.EMPTY_BYTE_ARRAY"/>
                      <touch file="${sbe.directory}/timestamp"/>
                    </sequential>
                  </target>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>build-helper-maven-plugin</artifactId>
            <version>3.6.2</version>
            <executions>
              <execution>
                <id>add-codecs</id>
                <goals>
                  <goal>add-source</goal>
                </goals>
                <configuration>
                  <sources>
                    <source>${sbe.directory}</source>
                  </sources>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>

    <!-- Attaches sources and Javadoc. scripts/build-release activates it. -->
    <profile>
      <id>release</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-source-plugin</artifactId>
            <version>3.4.0</version>
            <executions>
              <execution>
                <goals>
                  <goal>jar-no-fork</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <version>3.12.0</version>
            <configuration>
              <doclint>all,-missing</doclint>
            </configuration>
            <executions>
              <execution>
                <goals>
                  <goal>jar</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-deploy-plugin</artifactId>
            <version>3.2.0</version>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
