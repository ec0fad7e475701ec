<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.twinsite</groupId>
    <artifactId>twinsite</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>twinsite-store</artifactId>
  <description>Partition state machine.</description>
  <dependencies>
    <dependency>
      <groupId>io.twinsite</groupId>
      <artifactId>twinsite-model</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.twinsite</groupId>
      <artifactId>twinsite-raft</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.twinsite</groupId>
      <artifactId>twinsite-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
  </dependencies>
</project>
