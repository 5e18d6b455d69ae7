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

  <artifactId>orderpipe-sequencer</artifactId>
  <description>Sessions, batching, flow control and membership</description>

  <dependencies>
    <dependency>
      <groupId>dev.orderpipe</groupId>
      <artifactId>orderpipe-consensus</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.orderpipe</groupId>
      <artifactId>orderpipe-control</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.orderpipe</groupId>
      <artifactId>orderpipe-feed</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.orderpipe</groupId>
      <artifactId>orderpipe-multicast</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.orderpipe</groupId>
      <artifactId>orderpipe-simulated-io</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
