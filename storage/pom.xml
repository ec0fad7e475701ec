<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.twinsite</groupId>
    <artifactId>twinsite</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>twinsite-storage</artifactId>
  <description>Shared write-ahead log and document engine.</description>
  <dependencies>
    <dependency>
      <groupId>io.twinsite</groupId>
      <artifactId>twinsite-files</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.twinsite</groupId>
      <artifactId>twinsite-model</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
      <version>0.31.0</version>
    </dependency>
  </dependencies>
</project>
