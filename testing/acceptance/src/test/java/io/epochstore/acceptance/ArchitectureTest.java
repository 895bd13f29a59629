package io.epochstore.acceptance;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.epochstore.core.codec.RecordCodecGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The direction of the dependencies, and the determinism that the simulator relies on. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            // The build puts a record's generated codecs beside it. No source refers to them.
            .withImportOption(location -> !location.contains(RecordCodecGenerator.CLASS_NAME_INFIX))
            .importPackages("io.epochstore");

    /** The classes that connect protocol logic to real clocks, threads, sockets and files. */
    private static final Pattern ADAPTER_CLASSES = Pattern.compile(
            String.join(
                    "|",
                    "io\\.epochstore\\.core\\.process\\.(ThreadPriority|StarvationGuard|BootId|SchedulerSample|OutputLinks).*",
                    "io\\.epochstore\\.ledger\\.(raft|admin|process)\\..*",
                    "io\\.epochstore\\.node\\.(process|gateway)\\..*",
                    "io\\.epochstore\\.node\\.service\\.(Spool|SealedChunk).*",
                    "io\\.epochstore\\.node\\.cache\\.store\\.EntryFiles",
                    "io\\.epochstore\\.store\\.(disk\\.|LocalStore).*",
                    "io\\.epochstore\\.client\\.(EpochstoreClient|LoopPool|FileSource|TemporaryFiles|ClosableOutput|BlobOutput|tree\\.|mirror\\.).*"));

    private static final Pattern NONDETERMINISTIC_MEMBERS = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)\\(.*",
            "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
            "java\\.lang\\.(Thread\\.|Math\\.random|Object\\.wait).*",
            "java\\.util\\.(UUID\\.randomUUID|(Splittable)?Random\\.<init>\\(\\)|Timer).*",
            "java\\.security\\.SecureRandom\\..*",
            "java\\.util\\.concurrent\\.(ThreadLocalRandom|Executors|ForkJoinPool|CompletableFuture)\\..*",
            "java\\.net\\.(\\w*Socket|InetAddress|http\\.).*",
            "java\\.nio\\.(channels\\.|file\\.Files\\.).*",
            "io\\.netty\\.(channel|bootstrap)\\..*"));

    @ParameterizedTest(name = "{0} uses only: {1}")
    @CsvSource(textBlock = """
            core,        core
            reapi,       core
            net,         core
            store,       core
            client,      core net reapi
            http,        core net common
            grpc,        core net reapi
            common,      core
            credentials, core net common
            admin.api,   core
            admin,       core common
            ledger,      core net http admin.api
            node,        core net http store client reapi grpc
            launcher,    core net client common credentials admin
            bench,       core net client common admin launcher reapi grpc
            example,     core client
            """)
    void modulesDependOnlyOnLowerModules(String module, String allowedModules) {
        String[] allowedPackages = Pattern.compile(" ")
                .splitAsStream(module + " " + allowedModules)
                .map(ArchitectureTest::formatPackage)
                .toArray(String[]::new);

        noClasses()
                .that()
                .resideInAPackage(formatPackage(module))
                .should()
                .dependOnClassesThat(resideInAnyPackage("io.epochstore..")
                        .and(DescribedPredicate.not(resideInAnyPackage(allowedPackages))))
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoDependencyCycles() {
        slices().matching("io.epochstore.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void serverCommandsDoNotReachTheLocalClusterToolEvenIndirectly() {
        noClasses()
                .that()
                .resideInAPackage(formatPackage("cli.server"))
                .should()
                .transitivelyDependOnClassesThat(
                        resideInAnyPackage(formatPackage("launcher"), formatPackage("cli.local")))
                .check(CLASSES);
    }

    @Test
    void protocolLogicUsesNoRealClockThreadRandomSourceSocketOrFile() {
        noClasses()
                .that(resideInAnyPackage(Stream.of("core", "store", "client", "ledger", "node")
                        .map(ArchitectureTest::formatPackage)
                        .toArray(String[]::new)))
                .and(DescribedPredicate.describe(
                        "are not adapters",
                        (JavaClass type) ->
                                !ADAPTER_CLASSES.matcher(type.getName()).matches()))
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "the target is nondeterministic",
                        (JavaAccess<?> access) -> NONDETERMINISTIC_MEMBERS
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .check(CLASSES);
    }

    private static String formatPackage(String module) {
        return "io.epochstore." + module + "..";
    }
}
