package dev.tessaline.bench.cli;

import dev.tessaline.bench.report.HistoryFile;
import dev.tessaline.checker.HistoryEvent;
import dev.tessaline.checker.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a stored record of calls and replies. */
@Command(name = "check-history", description = "Checks a file that --history recorded.")
final class CheckHistoryCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", showDefaultValue = CommandLine.Help.Visibility.NEVER, description = "The history.")
    Path path = Path.of("");

    @Option(
            names = "--key",
            paramLabel = "INDEX",
            description = "Also print the calls and replies of this key; repeatable.")
    List<Integer> printedKeys = new ArrayList<>();

    private long callCount;

    @Override
    public Integer call() throws IOException {
        List<Violation> violations = HistoryFile.checkFile(path, this::visitEvent);
        violations.forEach(System.out::println);
        System.out.printf(
                "Checked %,d operations: %s.%n", callCount, violations.isEmpty() ? "linearizable" : "NOT linearizable");
        return violations.isEmpty() ? 0 : 1;
    }

    private void visitEvent(HistoryEvent event) {
        if (event.outcome() == null) {
            callCount++;
        }
        if (printedKeys.contains(event.key())) {
            System.out.println(event.formatLine());
        }
    }
}
