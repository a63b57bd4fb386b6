package dev.trivet;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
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
          "benchmark",
          "cli");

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

  @Test
  void nothingDeserializesJavaObjects() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .areAssignableTo(ObjectInputStream.class)
        .check(CLASSES);
  }

  private static String[] getPackages(List<String> layers) {
    return layers.stream().map(layer -> "dev.trivet." + layer + "..").toArray(String[]::new);
  }
}
