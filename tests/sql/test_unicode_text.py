"""Results for text beyond ASCII. The expected values are PostgreSQL's with the locale C.UTF-8."""

import pytest

TEXT = "é \u3000\u00a0\u0085«\t1"


@pytest.mark.parametrize(("pattern", "expected_matches"), [
    (r"\s", " \u3000\t"),
    (r"[[:space:]]", " \u3000\t"),
    (r"\S", "é\u00a0\u0085«1"),
    (r"[\S]", "é\u00a0\u0085«1"),
    (r"[[:cntrl:]]", "\u0085\t"),
    (r"[[:print:]]", "é \u3000\u00a0«1"),
    (r"[[:print:]]{1,255}[[:print:]]{0,255}", "é \u3000\u00a0«1"),
    (r"[[:graph:]]", "é\u00a0«1"),
    (r"[[:punct:]]", "\u00a0«"),
])
def test_character_class_matches_unicode(shared_cluster, pattern, expected_matches):
    with shared_cluster.open_connection() as connection:
        rows = connection.execute("SELECT regexp_matches(%s, %s, 'g')", [TEXT, pattern]).fetchall()
    assert "".join(groups[0] for (groups,) in rows) == expected_matches


# A vowel sign, a virama, an Arabic digit, Roman numerals, a circled letter and a symbol.
RARE_TEXT = "\u093f\u094d\u0663\u2163\u2173\u24b6\u00a9"


@pytest.mark.parametrize(("pattern", "expected_matches"), [
    (r"\w", "\u093f\u0663\u2163\u2173\u24b6"),
    (r"\w{1,255}\w{0,255}", "\u093f\u0663\u2163\u2173\u24b6"),
    (r"[[:alpha:]]", "\u093f\u0663\u2163\u2173\u24b6"),
    (r"\W", "\u094d\u00a9"),
    (r"[[:punct:]]", "\u094d\u00a9"),
    (r"[[:upper:]]", "\u2163\u24b6"),
    (r"[[:lower:]]", "\u2173"),
])
def test_character_class_extends_category(shared_cluster, pattern, expected_matches):
    with shared_cluster.open_connection() as connection:
        query = "SELECT regexp_matches(%s, %s, 'g')"
        rows = connection.execute(query, [RARE_TEXT, pattern]).fetchall()
    assert "".join(groups[0] for (groups,) in rows) == expected_matches


@pytest.mark.parametrize(("query", "expected_values"), [
    ("SELECT upper(to_json(a)::name) FROM (VALUES ('é')) v (a)", ['"é"']),
    ("SELECT upper(a::name) FROM (VALUES ('é')) v (a)", ["É"]),
    ("""SELECT (SELECT upper(a)) FROM (SELECT 'é' COLLATE "C") v (a)
        UNION ALL SELECT (SELECT upper(a)) FROM (SELECT 'é') v (a)""", ["é", "É"]),
])
def test_collation_selects_letters(shared_cluster, query, expected_values):
    with shared_cluster.open_connection() as connection:
        assert [value for (value,) in connection.execute(query)] == expected_values
