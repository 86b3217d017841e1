#!/usr/bin/env python3
"""Breaks protocol rules one at a time, and checks that random schedules or a directed test catch each.

A mutation is applied to a temporary copy of a source file.
The exit code is 0 only if every mutation is caught.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parent.parent
SOURCE_DIRECTORY = PROJECT_DIRECTORY / "tessaline-core/src/main/java/dev/tessaline/core"
SIMULATOR_JAR = PROJECT_DIRECTORY / "tessaline-simulator/target/tessaline-simulator.jar"
FAILURE_PATTERN = re.compile(r"^seed (\d+) failed (\w+):")


def parse_arguments(mutations):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutations to run (default: all)")
    parser.add_argument("--count", type=int, default=20000, help="the most seeds per mutation (default: 20000)")
    arguments = parser.parse_args()
    for name in arguments.names:
        if name not in mutations:
            parser.error(f"name must be one of {', '.join(mutations)}; got {name}")
    if "JAVA_HOME" not in os.environ:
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


def run_random_schedules(mutation, mutated_source, seed_count):
    """Describes the first failure with the mutated classes ahead of the built ones, or returns None."""
    with tempfile.TemporaryDirectory() as scratch_directory:
        source_path = Path(scratch_directory, Path(mutation["file"]).name)
        source_path.write_text(mutated_source)
        subprocess.run([get_jdk_tool("javac"), "-cp", SIMULATOR_JAR, "-d", scratch_directory, source_path], check=True)
        class_path = f"{scratch_directory}{os.pathsep}{SIMULATOR_JAR}"
        failures = [find_first_failure(class_path, 1, seed_count, mutation.get("kind"), check)
                    for check in mutation.get("checks", [None])]
    if None in failures:
        return None
    for seed, _ in failures:
        if find_first_failure(SIMULATOR_JAR, seed, 1, mutation.get("kind")):
            sys.exit(f"seed {seed} fails without a mutation")
    return ", ".join(f"`{check}` at seed {seed}" for seed, check in failures)


def run_directed_test(mutation, mutated_source):
    """Returns the name of the mutation's test if it fails in a mutated copy of the project, and None otherwise."""
    with tempfile.TemporaryDirectory() as scratch_directory:
        project_copy = Path(scratch_directory, "project")
        shutil.copytree(PROJECT_DIRECTORY, project_copy, ignore=shutil.ignore_patterns("target", ".git"))
        (project_copy / SOURCE_DIRECTORY.relative_to(PROJECT_DIRECTORY) / mutation["file"]).write_text(mutated_source)
        command = ["./mvnw", "-B", "-q", "-pl", "tessaline-simulator", "-am", "test", f"-Dtest={mutation['test']}",
                   "-Dsurefire.failIfNoSpecifiedTests=false",
                   "-Derrorprone.options=-Xplugin:ErrorProne -XepDisableAllChecks"]
        result = subprocess.run(command, cwd=project_copy, capture_output=True, text=True)
    if "There are test failures" in result.stdout:
        return f"`{mutation['test']}`"
    if result.returncode != 0:
        sys.exit(result.stdout)
    return None


def main():
    mutations = tomllib.loads((SCRIPT_DIRECTORY / "mutations.toml").read_text())
    arguments = parse_arguments(mutations)
    sources = {name: mutate_source(name, mutations[name]) for name in arguments.names or mutations}
    # The launcher builds the simulator if the sources have changed.
    subprocess.run([PROJECT_DIRECTORY / "bin/tessaline", "simulate"], stdout=subprocess.DEVNULL, check=True)
    print("| Mutation | Broken rule | Caught by |\n|---|---|---|")
    survivor_count = 0
    for name, source in sources.items():
        mutation = mutations[name]
        if "test" in mutation:
            failure = run_directed_test(mutation, source)
        else:
            failure = run_random_schedules(mutation, source, arguments.count)
        print(f"| `{name}` | {mutation['rule']} | {failure or 'SURVIVED'} |", flush=True)
        survivor_count += failure is None
    return 1 if survivor_count else 0


if __name__ == "__main__":
    sys.exit(main())
