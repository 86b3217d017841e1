package dev.tessaline.bench.jmh;

import java.util.concurrent.Callable;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import picocli.CommandLine.Command;

/** Runs the JMH benchmarks of this package. */
@Command(name = "jmh", description = "Runs the JMH microbenchmarks.")
public final class MicrobenchmarkCommand implements Callable<Integer> {
    @Override
    public Integer call() throws RunnerException {
        new Runner(new OptionsBuilder()
                        .jvmArgs("-Xms1g", "-Xmx1g", "-XX:+UseG1GC")
                        .shouldFailOnError(true)
                        .build())
                .run();
        return 0;
    }
}
