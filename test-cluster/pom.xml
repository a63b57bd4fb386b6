<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.trivet</groupId>
    <artifactId>trivet</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>trivet-test-cluster</artifactId>
  <description>A whole cluster in one JVM, for tests and checks.</description>

  <dependencies>
    <dependency>
      <groupId>dev.trivet</groupId>
      <artifactId>trivet-server</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
