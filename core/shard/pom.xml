<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.twinsite</groupId>
    <artifactId>twinsite</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>twinsite-shard</artifactId>
  <description>I/O-free composition of the cores, shared by the server and the simulator.</description>
  <dependencies>
    <dependency>
      <groupId>io.twinsite</groupId>
      <artifactId>twinsite-partition</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.twinsite</groupId>
      <artifactId>twinsite-replicator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.twinsite</groupId>
      <artifactId>twinsite-storage-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
