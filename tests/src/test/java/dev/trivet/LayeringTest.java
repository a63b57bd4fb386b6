package dev.trivet;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import java.io.ObjectInputStream;
import java.util.List;
import java.util.stream.Stream;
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
          "export",
          "node",
          "worker",
          "catalog",
          "sql",
          "optimizer",
          "coordinator",
          "reuse",
          "pgcatalog",
          "copy",
          "session",
          "pgwire",
          "web",
          "server",
          "loader",
          "cluster",
          "cli",
          "benchmark");

  /** The subpackages of a layer, lowest first. Those joined by | may depend on each other. */
  private static final List<List<String>> SUBPACKAGE_ORDERS =
      List.of(
          List.of(
              "io", "io.cpu", "io.disk", "io.external", "io.message", "io.network", "io.control"),
          List.of(
              "expression.value",
              "expression.regex",
              "expression.datetime",
              "expression.text",
              "expression.kernel",
              "expression.function",
              "expression"),
          List.of(
              "storage.table",
              "storage.format",
              "storage.file",
              "storage.repair",
              "storage.scan",
              "storage.statistics",
              "storage.write",
              "storage.backup",
              "storage"),
          List.of(
              "session.definition",
              "session.result",
              "session|session.setting|session.monitoring",
              "session.statement"));

  /** The classes that may depend on a higher subpackage of their layer. */
  private static final String EXEMPT_CLASSES = ".*\\.(IoAccount|DecimalFunctions|Session)";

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
  void noSubpackageDependsOnAHigherOne() {
    for (List<String> order : SUBPACKAGE_ORDERS) {
      for (int index = 1; index < order.size(); index++) {
        noClasses()
            .that()
            .resideInAnyPackage(getSubpackages(order.subList(0, index)))
            .and()
            .haveNameNotMatching(EXEMPT_CLASSES)
            .should()
            .dependOnClassesThat()
            .resideInAnyPackage(getSubpackages(List.of(order.get(index))))
            .check(CLASSES);
      }
    }
  }

  @Test
  void everyRequestHasAUniqueMessageId() {
    assertThat(
            CLASSES.stream()
                .filter(type -> !type.isInterface() && type.isAssignableTo(Request.class)))
        .extracting(type -> type.getAnnotationOfType(MessageId.class).value())
        .isNotEmpty()
        .doesNotHaveDuplicates();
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

  @Test
  void theOracleSharesNoCodeWithTheEngine() {
    String ownClasses = "dev\\.trivet\\.benchmark\\.(oracle\\..*|siltmark\\..*|Answer)";
    noClasses()
        .that()
        .haveNameMatching(ownClasses)
        .should()
        .dependOnClassesThat()
        .haveNameMatching("(?!" + ownClasses + "$)dev\\.trivet\\..*")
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

  private static String[] getSubpackages(List<String> groups) {
    return groups.stream()
        .flatMap(group -> Stream.of(group.split("\\|")))
        .map(name -> "dev.trivet." + name)
        .toArray(String[]::new);
  }

  private static String[] getPackages(List<String> layers) {
    return layers.stream().map(layer -> "dev.trivet." + layer + "..").toArray(String[]::new);
  }
}
