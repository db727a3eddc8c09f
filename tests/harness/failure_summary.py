"""Prints the name and the end of the output of each failed test in JUnit XML reports."""

import sys
from collections.abc import Iterator
from xml.etree import ElementTree

EXCERPT_LINE_COUNT = 30
EXCERPT_LINE_LENGTH = 300


def format_excerpt(text: str) -> str:
    lines = text.strip().splitlines()[-EXCERPT_LINE_COUNT:]
    return "".join(f"{line[:EXCERPT_LINE_LENGTH]}\n" for line in lines)


def describe_failures(report_path: str) -> Iterator[str]:
    for case in ElementTree.parse(report_path).iter("testcase"):
        if failures := [*case.iter("failure"), *case.iter("error")]:
            texts = [element.text or "" for element in [*case.iter("system-out"), *failures]]
            title = f"--- FAILED {case.get('classname')} {case.get('name')} ({report_path})\n"
            yield title + "".join(map(format_excerpt, texts))


if __name__ == "__main__":
    for path in sys.argv[1:]:
        print(*describe_failures(path), sep="", end="")
