"""Mutation operators. Each maps a syntax node to the edits that it allows."""

import re
from collections.abc import Callable, Iterator, Mapping
from typing import Final

from tree_sitter import Node

from .languages import ClientLanguage

# The node to replace, and its replacement.
Edits = Iterator[tuple[Node, str]]
Operator = Callable[[Node, ClientLanguage], Edits]

_RELATIONAL_TOKENS: Final = {
    "<": ("<=", ">"),
    "<=": ("<", "=="),
    ">": (">=", "<"),
    ">=": (">", "=="),
    "==": ("!=",),
    "!=": ("==",),
}
_ARITHMETIC_PAIRS: Final = (("+", "-"), ("*", "/"), ("<<", ">>"), ("&", "|"))
_ARITHMETIC_TOKENS: Final = {
    old + suffix: (new + suffix,)
    for old, new in (*_ARITHMETIC_PAIRS, *(pair[::-1] for pair in _ARITHMETIC_PAIRS), ("%", "/"), ("^", "|"))
    for suffix in ("", "=")
}
_LOGICAL_TOKENS: Final = {"&&": ("||",), "||": ("&&",)}
_BINARY_TYPES: Final = (
    "binary_expression",
    "assignment_expression",
    "assignment_statement",
    "compound_assignment_expr",
)
_INTEGER_TYPES: Final = ("number_literal", "int_literal", "integer_literal")
_INTEGER_LITERAL: Final = re.compile(r"(?P<digits>0x[0-9a-fA-F_]+|[1-9][0-9_]*|0)(?P<suffix>[uUlLi]\w*)?")
_STATEMENT_TYPES: Final = (
    "expression_statement",
    "assignment_statement",
    "inc_statement",
    "dec_statement",
    "break_statement",
    "continue_statement",
)
_BLOCK_TYPES: Final = ("compound_statement", "case_statement", "statement_list", "block")


def get_text(node: Node) -> str:
    """Return the source text of `node`."""
    return (node.text or b"").decode()


def _create_token_operator(replacements: Mapping[str, tuple[str, ...]]) -> Operator:
    def replace_token(node: Node, language: ClientLanguage) -> Edits:
        if node.type in _BINARY_TYPES and (token := node.child_by_field_name("operator")):
            for replacement in replacements.get(token.type, ()):
                yield token, replacement

    return replace_token


def _change_constant(node: Node, language: ClientLanguage) -> Edits:
    if node.type in ("true", "false"):
        yield node, "false" if node.type == "true" else "true"
    elif node.type in _INTEGER_TYPES and (match := _INTEGER_LITERAL.fullmatch(get_text(node))):
        value = int(match["digits"].rstrip("_"), 0)
        for new_value in (value + 1, value - 1) if value else (1,):
            yield node, f"{new_value}{match['suffix'] or ''}"


def _find_condition(node: Node) -> Node | None:
    """Return the condition of a branch, unless it binds variables, which no expression can enclose."""
    if node.type not in ("if_statement", "if_expression", "conditional_expression", "match_pattern"):
        return None
    condition = node.child_by_field_name("condition")
    if condition is None or condition.type in ("let_condition", "let_chain"):
        return None
    return condition.named_children[0] if condition.type == "parenthesized_expression" else condition


def _force_value(node: Node, value: bool, language: ClientLanguage) -> tuple[Node, str]:
    prefix = f"{language.true_literal} ||" if value else f"{language.false_literal} &&"
    return node, f"({prefix} ({get_text(node)}))"


def _negate_condition(node: Node, language: ClientLanguage) -> Edits:
    if condition := _find_condition(node):
        yield condition, f"!({get_text(condition)})"


def _remove_check(node: Node, language: ClientLanguage) -> Edits:
    if condition := _find_condition(node):
        yield _force_value(condition, False, language)


def _get_logical_token(node: Node) -> str | None:
    if node.type == "let_chain":
        return "&&"
    token = node.child_by_field_name("operator")
    return token.type if token and token.type in _LOGICAL_TOKENS else None


def _remove_operand(node: Node, language: ClientLanguage) -> Edits:
    if token := _get_logical_token(node):
        for operand in node.named_children:
            if (
                not operand.is_extra
                and operand.type != "let_condition"
                and _get_logical_token(operand) != token
            ):
                yield _force_value(operand, token == "&&", language)


def _delete_statement(node: Node, language: ClientLanguage) -> Edits:
    text = get_text(node)
    # Rust's grammar also makes statements of `if`, `for` and `match`, which are not single edits.
    is_compound = text.endswith("}") and node.type == "expression_statement"
    if node.type in _STATEMENT_TYPES and node.parent and node.parent.type in _BLOCK_TYPES and not is_compound:
        yield node, language.deletion_template.format(text)


OPERATORS: Final[dict[str, Operator]] = {
    "relational": _create_token_operator(_RELATIONAL_TOKENS),
    "arithmetic": _create_token_operator(_ARITHMETIC_TOKENS),
    "logical": _create_token_operator(_LOGICAL_TOKENS),
    "constant": _change_constant,
    "negated_condition": _negate_condition,
    "removed_check": _remove_check,
    "removed_operand": _remove_operand,
    "deleted_statement": _delete_statement,
}
