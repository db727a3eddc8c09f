"""Applies each mutation to a copy of the source tree, and requires its tests to fail."""

import argparse
import os
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[3]
TEST_TIMEOUT_SECONDS = 600


@dataclass
class Mutation:
    name: str
    filter: str
    edits: list[dict[str, str]]
    program: str = "simulation_test"

    def mutate_sources(self, tree_directory: Path) -> dict[Path, str]:
        """Returns the mutated text of each edited file, without writing it."""
        sources: dict[Path, str] = {}
        for edit in self.edits:
            path = tree_directory / "src" / edit["path"]
            text = sources.get(path) or path.read_text()
            match_count = text.count(edit["old"])
            if match_count != 1:
                raise ValueError(
                    f"mutation {self.name}: {edit['old']!r} occurs {match_count} times "
                    f"in {edit['path']}, expected 1"
                )
            sources[path] = text.replace(edit["old"], edit["new"])
        return sources


def load_mutations() -> list[Mutation]:
    tables = tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())
    return [Mutation(name, **table) for name, table in tables.items()]


def copy_tree(tree_directory: Path) -> None:
    """Copies the files that git does not ignore. Equal files keep their modification time."""
    names = subprocess.check_output(
        ["git", "ls-files", "--cached", "--others", "--exclude-standard"],
        cwd=REPOSITORY_DIRECTORY, text=True,
    )
    for name in names.splitlines():
        source, target = REPOSITORY_DIRECTORY / name, tree_directory / name
        if not source.is_file():
            continue
        if not target.exists() or target.read_bytes() != source.read_bytes():
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(source.read_bytes())


def run_build_command(command: list[str], tree_directory: Path) -> None:
    result = subprocess.run(command, cwd=tree_directory, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{result.stdout}{result.stderr}")


def run_tests(
    program: str, test_filter: str, tree_directory: Path, job_count: int
) -> subprocess.CompletedProcess[str]:
    run_build_command(["ninja", "-C", "build/release", f"-j{job_count}", program], tree_directory)
    return subprocess.run(
        [f"build/release/tests/{program}", f"--gtest_filter={test_filter}", "--gtest_fail_fast"],
        cwd=tree_directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
        errors="replace", timeout=TEST_TIMEOUT_SECONDS,
    )


def describe_failure(output: str) -> str:
    """Returns the test and seed that failed first, or that were running at a crash."""
    lines = output.partition("[  FAILED")[0].splitlines()
    tests = [line.split()[-1] for line in lines if line.startswith("[ RUN")]
    seeds = [line for line in lines if line.startswith("seed ")]
    return ", ".join(tests[-1:] + seeds[-1:])


def check_mutations(mutations: list[Mutation], tree_directory: Path, job_count: int) -> int:
    """Returns the number of mutations whose tests still pass."""
    copy_tree(tree_directory)
    mutated_sources = [mutation.mutate_sources(tree_directory) for mutation in mutations]
    # The option is that of `make build`, whose objects are in the compiler cache.
    run_build_command(["cmake", "--preset", "release", "-DTESSERA_OPTIMIZE=ON"], tree_directory)
    for program in sorted({mutation.program for mutation in mutations}):
        test_filter = ":".join(each.filter for each in mutations if each.program == program)
        result = run_tests(program, test_filter, tree_directory, job_count)
        if result.returncode != 0:
            sys.exit(f"{program} fails without a mutation:\n{result.stdout}")

    undetected_count = 0
    for mutation, sources in zip(mutations, mutated_sources):
        originals = {path: path.read_text() for path in sources}
        try:
            for path, text in sources.items():
                path.write_text(text)
            result = run_tests(mutation.program, mutation.filter, tree_directory, job_count)
        finally:
            for path, text in originals.items():
                path.write_text(text)
        if result.returncode == 0:
            undetected_count += 1
            print(f"{mutation.name}: NOT DETECTED", flush=True)
        else:
            print(f"{mutation.name}: detected by {describe_failure(result.stdout)}", flush=True)
    return undetected_count


def main() -> None:
    parser = argparse.ArgumentParser(prog="check-mutations", description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutations to check; default: all")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="parallel compilations")
    parser.add_argument("--directory", type=Path, help="keeps the copy and its build for reuse")
    arguments = parser.parse_args()
    mutations = {mutation.name: mutation for mutation in load_mutations()}
    if unknown_names := set(arguments.names) - set(mutations):
        parser.error(f"unknown mutations: {', '.join(sorted(unknown_names))}")
    selected = [mutations[name] for name in arguments.names or mutations]
    with tempfile.TemporaryDirectory(prefix="tessera-mutations-") as temporary_directory:
        tree_directory = (arguments.directory or Path(temporary_directory)).resolve()
        if tree_directory.is_relative_to(REPOSITORY_DIRECTORY):
            parser.error(f"--directory {tree_directory} must be outside the repository")
        undetected_count = check_mutations(selected, tree_directory, arguments.jobs)
    print(f"{len(selected) - undetected_count} of {len(selected)} mutations detected")
    sys.exit(1 if undetected_count > 0 else 0)


if __name__ == "__main__":
    main()
