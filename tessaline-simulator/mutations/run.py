#!/usr/bin/env python3
"""Breaks protocol rules one at a time, and checks that random schedules or a directed test catch each.

A mutation is applied to a temporary copy of a source file.
The exit code is 0 only if every mutation is caught.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parent.parent
SOURCE_DIRECTORY = PROJECT_DIRECTORY / "tessaline-core/src/main/java/dev/tessaline/core"
SIMULATOR_JAR = PROJECT_DIRECTORY / "tessaline-simulator/target/tessaline-simulator.jar"
TEST_CLASS_DIRECTORIES = [PROJECT_DIRECTORY / f"tessaline-{name}/target/test-classes" for name in ("core", "simulator")]
FAILURE_PATTERN = re.compile(r"^seed (\d+) failed (\w+):")


def parse_arguments(mutations):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutations to run (default: all)")
    parser.add_argument("--count", type=int, default=20000, help="the most seeds per mutation (default: 20000)")
    parser.add_argument("--dry-run", action="store_true", help="only check that each mutation still matches its source")
    arguments = parser.parse_args()
    for name in arguments.names:
        if name not in mutations:
            parser.error(f"name must be one of {', '.join(mutations)}; got {name}")
    if "JAVA_HOME" not in os.environ and not arguments.dry_run:
        parser.error("JAVA_HOME must be set to a JDK 25")
    return arguments


def get_jdk_tool(name):
    return Path(os.environ["JAVA_HOME"], "bin", name)


def mutate_source(name, mutation):
    """Returns the mutated text of the source file. The match ignores whitespace, so it survives reformatting."""
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", mutation["original"])))
    source = (SOURCE_DIRECTORY / mutation["file"]).read_text()
    mutated_source, match_count = re.subn(pattern, lambda _: mutation["replacement"], source)
    if match_count != 1:
        sys.exit(f"mutation {name}: expected 1 match of 'original' in {mutation['file']}, got {match_count}")
    return mutated_source


def find_first_failure(class_path, first_seed, seed_count, run_kind, required_check=None):
    """Returns the first seed to fail and the name of its check, which must be any required_check, or None."""
    command = [get_jdk_tool("java"), "-Xmx4g", "-XX:+UseParallelGC", "-cp", class_path,
               "dev.tessaline.simulator.cli.Main", f"--seed={first_seed}", f"--count={seed_count}",
               "--max-failures=100", *([f"--kind={run_kind}"] if run_kind else [])]
    has_other_failure = False
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for failure in filter(None, map(FAILURE_PATTERN.match, process.stdout)):
            if required_check in (None, failure[2]):
                process.kill()
                return int(failure[1]), failure[2]
            has_other_failure = True
    if process.returncode != 0 and not has_other_failure:
        raise subprocess.CalledProcessError(process.returncode, command)
    return None


def build_class_path():
    """Builds the simulator and its tests, and returns their class path."""
    subprocess.run(["./mvnw", "-B", "-q", "-pl", "tessaline-simulator", "-am", "-DskipTests", "package",
                    "dependency:build-classpath", "-Dmdep.outputFile=target/test.classpath"],
                   cwd=PROJECT_DIRECTORY, check=True)
    dependencies = SIMULATOR_JAR.with_name("test.classpath").read_text()
    return os.pathsep.join(map(str, [SIMULATOR_JAR, *TEST_CLASS_DIRECTORIES, dependencies]))


def run_mutation(mutation, mutated_source, class_path, seed_count):
    """Describes what fails with the mutated classes ahead of the built ones, or returns None."""
    with tempfile.TemporaryDirectory() as scratch_directory:
        source_path = Path(scratch_directory, Path(mutation["file"]).name)
        source_path.write_text(mutated_source)
        subprocess.run([get_jdk_tool("javac"), "-cp", SIMULATOR_JAR, "-d", scratch_directory, source_path], check=True)
        mutated_path = f"{scratch_directory}{os.pathsep}{class_path}"
        if "test" in mutation:
            return run_directed_test(mutation["test"], mutated_path)
        return run_random_schedules(mutation, mutated_path, seed_count)


def run_random_schedules(mutation, class_path, seed_count):
    failures = [find_first_failure(class_path, 1, seed_count, mutation.get("kind"), check)
                for check in mutation.get("checks", [None])]
    if None in failures:
        return None
    for seed, _ in failures:
        if find_first_failure(SIMULATOR_JAR, seed, 1, mutation.get("kind")):
            sys.exit(f"seed {seed} fails without a mutation")
    return ", ".join(f"`{check}` at seed {seed}" for seed, check in failures)


def run_directed_test(test, class_path):
    """test is the simple name of a class, with an optional #method."""
    class_name, _, method_name = test.partition("#")
    [qualified_name] = [".".join(path.relative_to(directory).with_suffix("").parts)
                        for directory in TEST_CLASS_DIRECTORIES for path in directory.rglob(f"{class_name}.class")]
    command = [get_jdk_tool("java"), "-ea", "-Xmx4g", "-XX:+UseParallelGC", "-cp", class_path,
               "org.junit.platform.console.ConsoleLauncher", "execute", "--fail-if-no-tests", "--details=summary",
               "--config=jqwik.database=", f"--select-class={qualified_name}",
               *([f"--include-methodname=.*#{method_name}"] if method_name else [])]
    result = subprocess.run(command, capture_output=True, text=True)
    if re.search(r"\b[1-9]\d* tests failed", result.stdout):
        return f"`{test}`"
    if result.returncode != 0:
        sys.exit(result.stdout + result.stderr)
    return None


def main():
    mutations = tomllib.loads((SCRIPT_DIRECTORY / "mutations.toml").read_text())
    arguments = parse_arguments(mutations)
    sources = {name: mutate_source(name, mutations[name]) for name in arguments.names or mutations}
    if arguments.dry_run:
        return 0
    class_path = build_class_path()
    print("| Mutation | Broken rule | Caught by |\n|---|---|---|")
    survivor_count = 0
    for name, source in sources.items():
        mutation = mutations[name]
        failure = run_mutation(mutation, source, class_path, arguments.count)
        print(f"| `{name}` | {mutation['rule']} | {failure or 'SURVIVED'} |", flush=True)
        survivor_count += failure is None
    return 1 if survivor_count else 0


if __name__ == "__main__":
    sys.exit(main())
