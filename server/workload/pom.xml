<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.orderpipe</groupId>
    <artifactId>orderpipe-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>orderpipe-workload</artifactId>
  <description>Load generator, history checker and CSV files</description>

  <dependencies>
    <dependency>
      <groupId>dev.orderpipe</groupId>
      <artifactId>orderpipe-tuning</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.orderpipe</groupId>
      <artifactId>orderpipe-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.orderpipe</groupId>
      <artifactId>orderpipe-simulated-io</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
