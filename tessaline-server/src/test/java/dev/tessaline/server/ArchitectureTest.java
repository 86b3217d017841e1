package dev.tessaline.server;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.GeneralCodingRules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.tessaline.server");

    @Test
    void packagesAreAcyclic() {
        slices().matching("dev.tessaline.server.(*)..")
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
        slices().matching("dev.tessaline.server.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @ParameterizedTest
    @CsvSource({
        "org.rocksdb.., ..server.storage..",
        "io.prometheus.., ..server.monitoring..",
        "software.amazon.., ..server.backup.store..",
        "redis.clients.., ..server.client..",
        "picocli.., ..server.cli.. ..server.config.."
    })
    void libraryIsConfinedToItsAdapter(String libraryPackage, String adapterPackages) {
        noClasses()
                .that()
                .resideOutsideOfPackages(adapterPackages.split(" "))
                .should()
                .dependOnClassesThat()
                .resideInAPackage(libraryPackage)
                .check(CLASSES);
    }

    @Test
    void onlyTheCommandLineUsesStandardStreams() {
        noClasses()
                .that()
                .resideOutsideOfPackage("..server.cli..")
                .should(GeneralCodingRules.ACCESS_STANDARD_STREAMS)
                .check(CLASSES);
    }
}
