#!/usr/bin/env python3
"""Fails if sibling modules of a crate import each other, directly or through other siblings.

A module includes its descendants. A name that a parent re-exports counts as a name of the module that defines it.
A module may use the items that its ancestors define. Comments and test modules do not count.
"""

import re
import sys
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# Crates whose cycles remain (journal/code-shape.md). The check fails if one of them has none.
EXEMPT_CRATES = {"xorcast-planner"}
COMMENT_OR_LITERAL = re.compile(r'''//[^\n]*|\br(#*)".*?"\1|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])\'''', re.DOTALL)
TEST_MODULE = re.compile(r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+ \{$.*?^\}$", re.DOTALL | re.MULTILINE)
USE_DECLARATION = re.compile(r"\b(pub(?:\(\w+\))? )?use ([^;]+);")
INLINE_PATH = re.compile(r"\b(?:crate|super)(?:::\w+)+")
PUBLIC_ITEM = re.compile(
    r"^pub(?:\(\w+\))? (?:(?:const|async|unsafe) )*(?:fn|struct|enum|trait|type|const|static|mod) (\w+)", re.MULTILINE
)


def expand_use_tree(text):
    """Yields the path of each leaf of a `use` tree, and the name that it binds."""
    prefixes, path, is_alias, alias = [], [], False, None
    for token in re.findall(r"\w+|[{},*]", text) + [","]:
        if token == "{":
            prefixes.append(path)
            path = []
        elif token in ",}":
            if path:
                full_path = [name for prefix in prefixes for name in prefix] + path
                full_path = full_path[:-1] if full_path[-1] == "self" else full_path
                yield full_path, alias or full_path[-1]
            path, is_alias, alias = [], False, None
            prefixes = prefixes[:-1] if token == "}" else prefixes
        elif token == "as":
            is_alias = True
        elif is_alias:
            alias = token
        else:
            path.append(token)


class Crate:
    def __init__(self, source_directory):
        self.sources = {}
        for path in sorted(source_directory.rglob("*.rs")):
            module = path.relative_to(source_directory).with_suffix("").parts
            if module[-1] != "tests":
                module = module[:-1] if module[-1] in ("lib", "main", "mod") else module
                source = TEST_MODULE.sub("", COMMENT_OR_LITERAL.sub("", path.read_text()))
                self.sources[module] = self.sources.get(module, "") + source
        self.imports = {
            module: [leaf for _, tree in USE_DECLARATION.findall(source) for leaf in expand_use_tree(tree)]
            for module, source in self.sources.items()
        }

    def find_definition(self, module, path, depth=0):
        """Returns the module that defines `path`, as written in `module`, or None for another crate's item."""
        for index, name in enumerate(path):
            if name in ("crate", "super", "self"):
                module = {"crate": (), "super": module[:-1], "self": module}[name]
            elif module + (name,) in self.sources:
                module += (name,)
            elif index == 0:
                return None
            else:
                return self.follow_import(module, name, depth) or module
        return module

    def follow_import(self, module, name, depth):
        """Returns the module from which `module` imports `name`, if it does."""
        for path, bound_name in self.imports.get(module, []) if depth < 8 else []:
            if bound_name == name != "*":
                return self.find_definition(module, path, depth + 1)
            source = bound_name == "*" and self.find_definition(module, path[:-1], depth + 1)
            if source and len(source) > len(module):
                if name in PUBLIC_ITEM.findall(self.sources[source]):
                    return source
                if definition := self.follow_import(source, name, depth + 1):
                    return definition
        return None

    def list_sibling_imports(self):
        """Maps each module to the siblings that it uses, and those to the used names."""
        edges = defaultdict(lambda: defaultdict(set))
        for module, source in self.sources.items():
            inline_paths = [path.split("::") for path in INLINE_PATH.findall(USE_DECLARATION.sub("", source))]
            for path in [path for path, _ in self.imports[module]] + inline_paths:
                pairs = enumerate(zip(module, target := self.find_definition(module, path) or ()))
                if (index := next((index for index, (left, right) in pairs if left != right), None)) is not None:
                    edges[module[: index + 1]][target[: index + 1]].add(path[-1])
        return edges


def find_reachable(edges, start):
    reachable, pending = set(), [start]
    while pending:
        for target in edges.get(pending.pop(), {}).keys() - reachable:
            reachable.add(target)
            pending.append(target)
    return reachable


def list_cycles(edges):
    """Returns the strongly connected components that have a cycle."""
    reachable = {module: find_reachable(edges, module) for module in edges}
    components = {
        tuple(sorted(other for other in others if module in reachable.get(other, ())))
        for module, others in reachable.items()
    }
    return sorted(components - {()})


def main():
    has_failed = False
    for source_directory in sorted(ROOT.glob("crates/*/src")):
        edges = Crate(source_directory).list_sibling_imports()
        crate_name, cycles = source_directory.parent.name, list_cycles(edges)
        if crate_name in EXEMPT_CRATES:
            if not cycles:
                has_failed = True
                print(f"{crate_name} has no cycle; remove it from EXEMPT_CRATES", file=sys.stderr)
            continue
        for cycle in cycles:
            has_failed = True
            print(f"{crate_name}: these modules import each other", file=sys.stderr)
            for module in cycle:
                targets = sorted(edges[module].keys() & set(cycle))
                uses = [f"{target[-1]} ({', '.join(sorted(edges[module][target]))})" for target in targets]
                print(f"  {'::'.join(module)} uses {'; '.join(uses)}", file=sys.stderr)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
