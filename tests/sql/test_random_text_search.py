"""Compares text search, trigram and unaccent functions with PostgreSQL's on generated input."""

import random
from collections.abc import Callable, Iterator

import psycopg
import pytest

from harness.seeds import list_seeds

TEXT_PIECES = [
    *"aeEx019..--__@@//::  <>&;#+~'\"\\!?=,\n", "ab", "com", "12", "é", "Ж", "\u0301", "中",
    "\u00a0", "\u2003", "://", "<!--", "-->", "<a ", "</", "/>", "<script>", "</script", "<style ",
    "<?x", "<!D", "&#x", "..", "1.2", "a.bc",
]
WORDS = [
    "cat", "cats", "rat", "fat", "the", "of", "a", "running", "catalog", "e-mail", "42", "Ärger",
]
QUERY_PIECES = [
    *WORDS, *"    &|!()-\"':*\\<", "<->", "<2>", " or ", "OR", ":AB", ":*", "a.com/x", "é",
]
HEADLINE_OPTIONS = [
    "", "MinWords=2, MaxWords=5", "MinWords=1,MaxWords=3,ShortWord=2", "HighlightAll=true",
    "MaxFragments=2, MinWords=2, MaxWords=6", "MaxFragments=3,MinWords=1,MaxWords=2",
    "StartSel=[, StopSel = \"] \", FragmentDelimiter='|', MaxFragments=1",
]


class InputGenerator(random.Random):
    def draw_pieces(self, pieces: list[str], max_count: int, separator: str = "") -> str:
        return separator.join(self.choices(pieces, k=self.randint(0, max_count)))

    def draw_text(self) -> str:
        return self.draw_pieces(TEXT_PIECES, 14)

    def draw_sentence(self, max_word_count: int = 8) -> str:
        return self.draw_pieces([*WORDS, "<i>", "dog,"], max_word_count, " ")

    def draw_lexeme(self) -> str:
        return self.choice(["a", "ab", "b", "c", "d"])

    def draw_vector(self) -> str:
        def draw_positions() -> str:
            return ",".join(f"{self.randint(1, 9)}{self.choice(['', '', 'A', 'b', 'C'])}"
                            for _ in range(self.randint(1, 4)))

        return " ".join(self.draw_lexeme() + (f":{draw_positions()}" if self.random() < 0.9 else "")
                        for _ in range(self.randint(0, 6)))

    def draw_query(self, draw_operand: Callable[[], str], depth: int = 3) -> str:
        if depth == 0 or self.random() < 0.25:
            return draw_operand() + self.choice(["", "", "", "", ":*", ":A", ":*bD"])
        left, right = (self.draw_query(draw_operand, depth - 1) for _ in range(2))
        operator = self.choice(["&", "|", "<->", "<2>", "<0>", "&", "|"])
        return self.choice(["({} {} {})", "{}{}{}", "!({} {} {})", "{} {} !{}"]).format(
            left, operator, right)

    def draw_word_query(self) -> str:
        return self.draw_query(lambda: self.choice(WORDS), depth=2)


def draw_vector_and_query(generator: InputGenerator) -> tuple[str, str]:
    return generator.draw_vector(), generator.draw_query(generator.draw_lexeme)


# Each expression is over the texts x and y.
CASES: dict[str, tuple[str, Callable[[InputGenerator], tuple[str, str]]]] = {
    "parser": ("ARRAY(SELECT (tokid, token) FROM ts_parse('default', x)),"
               " to_tsvector('english', x)",
               lambda generator: (generator.draw_text(), "")),
    "matching": ("x::tsvector, y::tsquery, x::tsvector @@ y::tsquery, querytree(y::tsquery)",
                 draw_vector_and_query),
    "ranking": ("ts_rank(x::tsvector, y::tsquery),"
                " ts_rank('{.3,-1,.7,.9}', x::tsvector, y::tsquery, length(x)),"
                " ts_rank_cd(x::tsvector, y::tsquery, length(x) + length(y))",
                draw_vector_and_query),
    "long_ranking": ("ts_rank(x::tsvector, y::tsquery)",
                     lambda generator: (generator.draw_vector(),
                                        generator.draw_query(generator.draw_lexeme, depth=7))),
    "vectors": ("x::tsvector || y::tsvector, x::tsvector < y::tsvector, strip(x::tsvector),"
                " setweight(x::tsvector, 'b', '{a,c}'), ts_filter(x::tsvector, '{a,d}'),"
                " ts_delete(x::tsvector, 'b'), ARRAY(SELECT unnest(y::tsvector))",
                lambda generator: (generator.draw_vector(), generator.draw_vector())),
    "stop_words": ("to_tsquery('english', x), phraseto_tsquery('english', y), plainto_tsquery(y)",
                   lambda generator: (generator.draw_query(lambda: generator.choice(WORDS)),
                                      generator.draw_sentence())),
    "web_search": ("websearch_to_tsquery('english', x), websearch_to_tsquery('simple', y)",
                   lambda generator: (generator.draw_pieces(QUERY_PIECES, 10),
                                      generator.draw_text())),
    "headline": ("ts_headline('english', x, to_tsquery('english', split_part(y, ';', 1)),"
                 " split_part(y, ';', 2))",
                 lambda generator: (
                     generator.draw_sentence(50),
                     f"{generator.draw_word_query()};{generator.choice(HEADLINE_OPTIONS)}")),
    "trigrams": ("show_trgm(x), similarity(x, y), word_similarity(x, y), x <<<-> y, y <->> x,"
                 " x % y, x <% y, x <<% y, unaccent(x)",
                 lambda generator: (generator.draw_sentence(2) + generator.draw_text()[:2],
                                    generator.draw_sentence())),
}


@pytest.fixture(scope="module")
def connections(shared_cluster, postgres) -> Iterator[list[psycopg.Connection]]:
    """Returns connections to PostgreSQL, with the locale C.UTF-8, and to the cluster."""
    with postgres.open_connection() as administrator:
        administrator.execute("CREATE DATABASE unicode TEMPLATE template0 LC_CTYPE 'C.UTF-8'")
        with (postgres.open_connection(dbname="unicode") as oracle,
              shared_cluster.open_connection() as connection):
            oracle.execute("CREATE EXTENSION pg_trgm; CREATE EXTENSION unaccent")
            oracle.execute("SET default_text_search_config = english")
            yield [oracle, connection]
        administrator.execute("DROP DATABASE unicode WITH (FORCE)")


@pytest.mark.parametrize("seed", list_seeds(2))
@pytest.mark.parametrize("case_name", CASES)
def test_results_equal_postgres(connections, case_name, seed):
    expressions, draw_input = CASES[case_name]
    generator = InputGenerator(seed)
    inputs = [draw_input(generator) for _ in range(2000)]
    query = (f"SELECT ROW({expressions.replace('%', '%%')})::text"
             " FROM unnest(%s::text[], %s::text[]) WITH ORDINALITY AS input (x, y, n) ORDER BY n")
    arrays = [list(texts) for texts in zip(*inputs)]
    expected, actual = (connection.execute(query, arrays).fetchall() for connection in connections)
    assert len(actual) == len(inputs)
    differences = [row for row in zip(inputs, expected, actual) if row[1] != row[2]]
    assert not differences, min(differences, key=lambda row: len(str(row)))


@pytest.mark.parametrize("seed", list_seeds(1))
@pytest.mark.parametrize("expression", ["%s::tsvector", "%s::tsquery", "to_tsquery(%s)"])
def test_syntax_errors_equal_postgres(connections, expression, seed):
    def evaluate_text(connection: psycopg.Connection, text: str) -> object:
        try:
            return connection.execute(f"SELECT {expression}::text", [text]).fetchall()
        except psycopg.Error as error:
            return error.sqlstate

    generator = InputGenerator(seed)
    for _ in range(400):
        text = generator.draw_pieces([*QUERY_PIECES, ":1", ",2", "0", "a"], 5)
        expected, actual = (evaluate_text(connection, text) for connection in connections)
        assert actual == expected, text


def test_binary_formats_equal_postgres(connections):
    query = "SELECT 'a:1A,3 b é:2'::tsvector, '!a:*B <2> (b | c) & d'::tsquery, ''::tsquery"
    expected, actual = (connection.execute(query, binary=True).fetchone()
                        for connection in connections)
    assert actual == expected
    result = connections[1].pgconn.exec_params(
        b"SELECT $1::tsvector, $2::tsquery, $3::tsquery", list(actual), param_formats=[1, 1, 1])
    texts = tuple(result.get_value(0, index).decode() for index in range(3))
    assert texts == connections[0].execute(query).fetchone()


def test_deepest_query_works_and_a_deeper_one_is_refused(connections):
    statement = """
        SELECT md5(query::text), vector @@ query, ts_rank_cd(vector, query), numnode(query)
        FROM to_tsvector('simple', 'a a') AS vector,
             phraseto_tsquery('simple', repeat('a ', %s)) AS query"""
    expected, actual = (connection.execute(statement, [4000]).fetchall()
                        for connection in connections)
    assert actual == expected
    with pytest.raises(psycopg.errors.StatementTooComplex):
        connections[1].execute(statement, [4001])
