package dev.orderpipe.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.io.system.linux.MemoryPages;
import dev.orderpipe.io.system.linux.NativeFunction;
import dev.orderpipe.protocol.auth.KeyFiles;
import dev.orderpipe.protocol.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.Timer;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The dependency rules that make a simulation deterministic, and keep the layers apart. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.orderpipe");

  /** The top-level packages of each layer. A layer uses only itself and the earlier ones. */
  private static final List<String> LAYERS =
      List.of(
          "io protocol",
          "client feed",
          "subscriber gateway",
          "examples",
          "multicast consensus control sequencer recorder storage replica stages",
          "tuning node warmup",
          "supervisor monitor audit backup workload chaos cli",
          "simulatedio nextbuild");

  /** The simulator runs these. */
  private static final DescribedPredicate<JavaClass> PROTOCOL_CLASSES =
      resideInAnyPackage(
          toPackages(
              "protocol multicast consensus control sequencer feed recorder storage replica stages"
                  + " migration node client"));

  /** They read the cluster directory, or start or block threads. A simulation does none of that. */
  private static final DescribedPredicate<JavaClass> BOOTSTRAP_CLASSES =
      belongToAnyOf(
              ClusterDirectory.class, KeyFiles.class, ClusterAccess.class, GatewayClient.class)
          .or(nameMatching(".*\\.(KeyFile|StoredSlotTables|FutureCompleter.*)"))
          .or(nameMatching(".*\\.(LiveReceivers|FirstCopyQueue|FeedServer|FeedProgress)\\b.*"));

  @Test
  void protocolCodeUsesNoThreads() {
    assertNoDependencyOn(
        assignableTo(Thread.class)
            .or(assignableTo(Executor.class))
            .or(belongToAnyOf(Executors.class, Timer.class))
            .or(resideInAnyPackage("java.util.concurrent.locks")));
    assertNoAccessTo("java\\..*\\.(wait|sleep|parallel\\w*|\\w+Async)");
  }

  @Test
  void protocolCodeUsesNoSystemClock() {
    assertNoAccessTo("java\\.lang\\.System\\.(nanoTime|currentTimeMillis)");
    assertNoAccessTo("java\\.time\\.\\w+\\.(now|system\\w*)");
  }

  @Test
  void protocolCodeDoesNotInspectTheHost() {
    assertNoDependencyOn(resideInAnyPackage("java.lang.management", "com.sun.management"));
    assertNoAccessTo("java\\.lang\\.Runtime\\.(availableProcessors|\\w+Memory)");
  }

  @Test
  void protocolCodeUsesNoUnseededRandomness() {
    assertNoDependencyOn(assignableTo(Random.class));
    assertNoAccessTo("java\\..*\\.(random|randomUUID|identityHashCode)");
  }

  /** Real and simulated disks report a missing file by {@link NoSuchFileException}. */
  @Test
  void protocolCodeUsesNoSocketsOrFiles() {
    assertNoDependencyOn(
        resideInAnyPackage("java.nio.channels..", "java.nio.file..", "java.net.http")
            .and(not(belongToAnyOf(NoSuchFileException.class))));
    assertNoDependencyOn(nameMatching("java\\.net\\.\\w*Socket"));
    assertNoDependencyOn(
        nameMatching("java\\.io\\.(RandomAccess)?File(\\w+Stream|Reader|Writer)?"));
  }

  /** The storage module allocates and advises native memory, which affects no result. */
  @Test
  void protocolCodeUsesNoSystemImplementationOfIo() {
    assertNoDependencyOn(
        resideInAnyPackage("dev.orderpipe.io.system..")
            .and(not(belongToAnyOf(NativeFunction.class, MemoryPages.class))));
  }

  @Test
  void clientDependsOnlyOnProtocolAndIo() {
    DescribedPredicate<JavaClass> permitted =
        resideInAnyPackage(
            "dev.orderpipe.client..", "dev.orderpipe.protocol..", "dev.orderpipe.io..");
    noClasses()
        .that()
        .resideInAPackage("dev.orderpipe.client..")
        .should()
        .dependOnClassesThat(resideInAnyPackage("dev.orderpipe..").and(not(permitted)))
        .check(CLASSES);
  }

  @Test
  void noLayerUsesALaterOne() {
    for (int index = 1; index < LAYERS.size(); index++) {
      noClasses()
          .that()
          .resideInAnyPackage(toPackages(String.join(" ", LAYERS.subList(0, index))))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(toPackages(LAYERS.get(index)))
          .check(CLASSES);
    }
  }

  /** {@code migration} is in no layer: the feed reads its records, and it runs the stages. */
  @Test
  void everyProductModuleIsChecked() throws IOException {
    Set<String> packageNames = new TreeSet<>();
    for (String directory : List.of("core", "server", "clients")) {
      try (Stream<Path> paths = Files.walk(Path.of("../..", directory), /* maxDepth= */ 7)) {
        paths
            .filter(path -> path.getParent().endsWith("src/main/java/dev/orderpipe"))
            .forEach(path -> packageNames.add(path.getFileName().toString()));
      }
    }

    assertThat(packageNames)
        .isNotEmpty()
        .isSubsetOf((String.join(" ", LAYERS) + " migration").split(" "))
        .allMatch(name -> CLASSES.containPackage("dev.orderpipe." + name));
  }

  @Test
  void packagesHaveNoDependencyCycles() {
    slices().matching("dev.orderpipe.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  private static String[] toPackages(String topLevelNames) {
    return Stream.of(topLevelNames.split(" "))
        .map(name -> "dev.orderpipe." + name + "..")
        .toArray(String[]::new);
  }

  private static void assertNoDependencyOn(DescribedPredicate<? super JavaClass> forbidden) {
    noClasses()
        .that(PROTOCOL_CLASSES.and(not(BOOTSTRAP_CLASSES)))
        .should()
        .dependOnClassesThat(forbidden)
        .check(CLASSES);
  }

  /** {@code memberPattern} matches a qualified member name without its parameter list. */
  private static void assertNoAccessTo(String memberPattern) {
    Pattern pattern = Pattern.compile(memberPattern);
    noClasses()
        .that(PROTOCOL_CLASSES.and(not(BOOTSTRAP_CLASSES)))
        .should()
        .accessTargetWhere(
            describe(
                "the name matches " + memberPattern,
                access ->
                    pattern
                        .matcher(access.getTargetOwner().getName() + "." + access.getName())
                        .matches()))
        .check(CLASSES);
  }
}
