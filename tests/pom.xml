<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.trivet</groupId>
    <artifactId>trivet</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>trivet-tests</artifactId>
  <description>The tests of whole clusters, the tools and the benchmarks, in one module so that they share JVMs.</description>

  <dependencies>
    <dependency>
      <groupId>dev.trivet</groupId>
      <artifactId>trivet-benchmarks</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <profiles>
    <profile>
      <!-- SeededFaultTest limits the whole JVM's heap, so it must not follow other tests. -->
      <id>separate-fault-test</id>
      <activation>
        <property>
          <name>!test</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <executions>
              <execution>
                <id>default-test</id>
                <configuration>
                  <!-- One JVM for each 8 cores, and at least one, takes the classes in turn. -->
                  <forkCount>0.125C</forkCount>
                  <systemPropertyVariables>
                    <forkNumber>0${surefire.forkNumber}</forkNumber>
                  </systemPropertyVariables>
                  <excludes>
                    <exclude>**/SeededFaultTest.java</exclude>
                    <exclude>**/*$*</exclude>
                  </excludes>
                </configuration>
              </execution>
              <execution>
                <id>fault-test</id>
                <goals>
                  <goal>test</goal>
                </goals>
                <configuration>
                  <includes>
                    <include>**/SeededFaultTest.java</include>
                  </includes>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
