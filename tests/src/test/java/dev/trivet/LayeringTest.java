package dev.trivet;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.AndFullName.Predicates.fullNameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.GivenClassesConjunction;
import dev.trivet.io.Clock;
import java.io.ObjectInputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class LayeringTest {
  /** Lowest first. A package may depend only on those before it. */
  private static final List<String> LAYERS =
      List.of(
          "columnar",
          "io",
          "plan",
          "expression",
          "storage",
          "exchange",
          "execution",
          "node",
          "worker",
          "catalog",
          "sql",
          "optimizer",
          "coordinator",
          "copy",
          "pgcatalog",
          "session",
          "pgwire",
          "web",
          "server",
          "loader",
          "cluster",
          "cli",
          "testcluster",
          "benchmark");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.trivet");

  @Test
  void everyPackageHasALayer() {
    assertThat(CLASSES.getPackage("dev.trivet").getSubpackages())
        .extracting(JavaPackage::getRelativeName)
        .isSubsetOf(LAYERS);
  }

  @Test
  void noPackageDependsOnAHigherOne() {
    for (int index = 1; index < LAYERS.size(); index++) {
      noClasses()
          .that()
          .resideInAnyPackage(getPackages(LAYERS.subList(0, index)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(getPackages(List.of(LAYERS.get(index))))
          .check(CLASSES);
    }
  }

  @Test
  void theDataPathReachesFilesAndPeersOnlyThroughIo() {
    noClasses()
        .that()
        .resideInAnyPackage(getPackages(List.of("storage", "exchange", "execution", "worker")))
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "io\\.netty\\..*|java\\.nio\\.channels\\..*|java\\.nio\\.file\\.Files"
                + "|java\\.io\\.(File.*Stream|RandomAccessFile)|java\\.net\\.Socket")
        .check(CLASSES);
  }

  /** The exceptions are entry points, constructors for clients, and a poll for other threads. */
  @Test
  void nodesUseTheirInjectedClock() {
    noNodeClassesExcept("Worker|Coordinator|Disk|Transport|MemoryPool")
        .should()
        .callMethod(Clock.class, "getSystemClock")
        .check(CLASSES);
  }

  /** An expression has no node, so {@code clock_timestamp()} reads the system's time. */
  @Test
  void nodesReadTheDateAndSleepOnlyThroughAClock() {
    noNodeClassesExcept("SystemClock|DateTimeFunctions")
        .should()
        .accessTargetWhere(
            target(
                fullNameMatching(
                    "java[.](lang.System.currentTimeMillis|lang.Thread.sleep|time[.].*[.]now)[(].*")))
        .check(CLASSES);
  }

  /** The exceptions measure CPU work, or match a timer of Netty or a monitor's timed wait. */
  @Test
  void nodesMeasureIntervalsThroughAClock() {
    noNodeClassesExcept(
            "SystemClock|Cpu.*|TimeSlice|RateCalibrator|RowGroupEncoder|Optimizer"
                + "|ProgressCounters|Delivery.*|WakeupModerator|TransportConfig"
                + "|CatalogStateMachine|HeartbeatMonitor|MessageQueue")
        .should()
        .accessTargetWhere(target(fullNameMatching("java.lang.System.nanoTime.*")))
        .check(CLASSES);
  }

  @Test
  void nothingDeserializesJavaObjects() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .areAssignableTo(ObjectInputStream.class)
        .check(CLASSES);
  }

  @Test
  void packagesAndSubpackagesHaveNoCycles() {
    slices().matching("dev.trivet.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  private static GivenClassesConjunction noNodeClassesExcept(String simpleNamePattern) {
    return noClasses()
        .that()
        .resideInAnyPackage(getPackages(LAYERS.subList(0, LAYERS.indexOf("loader"))))
        .and()
        .haveNameNotMatching(".*[.](" + simpleNamePattern + ")([$].*)?");
  }

  private static String[] getPackages(List<String> layers) {
    return layers.stream().map(layer -> "dev.trivet." + layer + "..").toArray(String[]::new);
  }
}
