"""EXPLAIN (FORMAT JSON), as drivers decode it."""


def test_json_plan_is_a_tree_with_statistics(database):
    database.run_psql("CREATE TABLE seats AS SELECT generate_series(1, 30) id")
    database.distribute_tables(seats="id")
    query = "SELECT id FROM seats WHERE id > (SELECT min(id) FROM seats) ORDER BY id"
    [([result],)] = database.fetch_rows(f"EXPLAIN (ANALYZE, FORMAT JSON) {query}")
    assert result["Plan"]["Actual Rows"] == 29 and result["Execution Time"] > 0
    assert result["Plan"]["Plans"][-1]["Subplan Name"] == "InitPlan 1"

    def list_titles(node):
        return [node["Node Type"]] + [
            title for child in node.get("Plans", []) for title in list_titles(child)]

    lines = [line for (line,) in database.fetch_rows(f"EXPLAIN (COSTS off) {query}")]
    assert list_titles(result["Plan"]) == [lines[0]] + [
        line.split("->  ")[1] for line in lines if "->  " in line]
