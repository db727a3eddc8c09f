"""The console in a real browser."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from selenium.webdriver import Keys
from selenium.webdriver.support.select import Select

from harness.browser import open_console_page
from harness.concurrency import wait_until

MARKUP = "<img src=x onerror=alert(1)>"
HOT_UPDATE = f"""UPDATE "{MARKUP}" SET count = count + 1 WHERE name = '<b>{MARKUP}'"""


@pytest.fixture(scope="module")
def admin(shared_cluster):
    with shared_cluster.open_connection(1) as connection:
        connection.execute(
            f"""CREATE TABLE "{MARKUP}" (name text PRIMARY KEY, count int);"""
            f"""SELECT create_distributed_table('"{MARKUP}"', 'name');"""
            f"""INSERT INTO "{MARKUP}" VALUES ('<b>{MARKUP}', 0);"""
            f"""CREATE USER "{MARKUP}" PASSWORD 'secret'"""
        )
        yield connection


@pytest.fixture(scope="module")
def page():
    with open_console_page() as page:
        yield page


@pytest.fixture
def admin_page(shared_cluster, admin, page):
    page.driver.get_log("browser")
    page.submit_login(shared_cluster, admin.info.user, admin.info.password)
    page.wait_for_text("#identity", "tessera on database tessera")
    return page


@pytest.fixture
def hot_shard_id(shared_cluster, admin):
    """The shard of a row that a client updates during the test."""
    is_stopping = threading.Event()

    def update_row():
        with shared_cluster.open_connection() as connection:
            while not is_stopping.wait(0.005):
                connection.execute(HOT_UPDATE)

    with ThreadPoolExecutor() as executor:
        updates = executor.submit(update_row)
        yield admin.execute(
            "SELECT get_shard_id_for_distribution_column(%s, %s::text)",
            [f'"{MARKUP}"', f"<b>{MARKUP}"],
        ).fetchone()[0]
        is_stopping.set()
        updates.result()


def test_staff_find_a_hot_shard_and_move_it(admin, admin_page, hot_shard_id):
    page = admin_page
    first_row = "tr:nth-child(2) button"
    wait_until(lambda: page.read_texts(f"#hot_shards {first_row}") == [str(hot_shard_id)])
    wait_until(lambda: page.read_texts(f"#hot_keys {first_row}") == [str(hot_shard_id)])
    page.wait_for_text("#latency-summary", "p99")
    cell = page.find_element(f".cell[data-shard-id='{hot_shard_id}']")
    wait_until(lambda: cell.value_of_css_property("background-color") == "rgba(153, 27, 27, 1)")
    cell.click()
    targets = Select(page.find_element("#move-target"))
    target = next(option for option in targets.options if "needs a copy" in option.text)
    worker = target.get_attribute("value")
    targets.select_by_value(worker)
    page.find_element("#move-submit").click()
    page.wait_for_text("#moves table", "done")
    page.find_element(f"[data-worker='{worker}'] [data-shard-id='{hot_shard_id}']")
    query = "SELECT primary_worker FROM tessera_shards WHERE shard_id = %s"
    wait_until(lambda: admin.execute(query, [hot_shard_id]).fetchone() == (worker,))
    assert not any(page.read_texts("section .error"))


def test_move_dialog_follows_move_of_other_client(admin, admin_page):
    page = admin_page
    page.find_element(".cell[data-shard-id='5']").click()
    target = page.find_element("#move-target").get_attribute("value")
    admin.execute("SELECT tessera_move_shard(5, %s::text)", [target])
    page.wait_for_text("#move-title", f"Shard 5 on {target}")
    assert page.read_texts("#move-target option:checked") == [f"{target}: is the primary"]


def test_names_keys_and_statements_stay_text(shared_cluster, admin_page, hot_shard_id):
    page = admin_page
    page.wait_for_text("#hot_keys td", f"(name)=(<b>{MARKUP})")
    with shared_cluster.open_connection(1, autocommit=False) as blocker:
        blocker.execute(HOT_UPDATE)
        page.wait_for_text("#lock_waits td", f"{blocker.info.backend_pid}, idle in transaction")
        page.wait_for_text("#lock_waits td", HOT_UPDATE)
        page.wait_for_text("#statements td", f'UPDATE "{MARKUP}" SET count = count + $1')
        assert page.read_texts("main img, main b") == []
    # The browser logs script errors and violations of the content security policy.
    assert page.driver.get_log("browser") == []


def test_role_without_privileges_sees_no_keys_and_cannot_move(
    shared_cluster, page, hot_shard_id
):
    page.submit_login(shared_cluster, MARKUP, "wrong")
    page.wait_for_text("#login-error", f'password authentication failed for user "{MARKUP}"')
    page.submit_login(shared_cluster, MARKUP, "secret")
    page.wait_for_text("#identity", MARKUP)
    page.wait_for_text("#hot_keys td", "not shown")
    page.wait_for_text("#statements td", "<insufficient privilege>")
    page.find_element(".cell").click()
    assert not page.find_element("#move-submit").is_enabled()
    page.find_element("#move-close").click()
    page.find_element("#logout").click()
    page.find_element("#login:not([hidden])")
    assert page.read_texts(".cell") == []


def test_refresh_keeps_the_focus_and_the_selection(admin_page, hot_shard_id):
    page, driver = admin_page, admin_page.driver
    link = page.find_element(f"#hot_shards tr[data-key='{hot_shard_id}'] button")
    key = page.find_element("#hot_keys td.code")
    script = "arguments[0].focus(); getSelection().selectAllChildren(arguments[1])"
    driver.execute_script(script, link, key)
    for selector in ("#hot_shards table", "#hot_keys table"):
        old_texts = page.read_texts(selector)
        wait_until(lambda: page.read_texts(selector) != old_texts)
    assert driver.execute_script("return getSelection().toString()") == f"(name)=(<b>{MARKUP})"
    assert driver.switch_to.active_element == link
    link.send_keys(Keys.ENTER)
    page.wait_for_text("dialog[open] #move-title", f"Shard {hot_shard_id} ")


def test_reordered_row_keeps_the_focus(admin_page):
    script = """
        const { createLink, renderTable } = await import("/elements.js");
        const showRows = (rows) => renderTable("moves", [...rows], String, "", [["", createLink]]);
        showRows("abc");
        document.querySelector("#moves [data-key=b] button").focus();
        return arguments[0].map((rows) => {
          showRows(rows);
          return [document.querySelector("#moves table"), document.activeElement]
            .map((element) => element.textContent);
        });"""
    orders = ["bca", "acb", "dbe", "b", "cba"]
    assert admin_page.driver.execute_script(script, orders) == [[rows, "b"] for rows in orders]


def test_changed_password_ends_the_login_with_a_reason(shared_cluster, admin, page):
    admin.execute("CREATE USER staff PASSWORD 'secret'")
    page.submit_login(shared_cluster, "staff", "secret", scheme="https")
    page.wait_for_text("#nodes .summary", "alive")
    admin.execute("ALTER ROLE staff PASSWORD 'other'")
    page.wait_for_text("#login-error", "the login has expired: the role's password has changed")


def test_login_over_https(shared_cluster, admin, page):
    page.submit_login(shared_cluster, admin.info.user, admin.info.password, scheme="https")
    page.wait_for_text("#nodes .summary", "alive")


def test_shows_a_failed_worker_and_an_unreachable_coordinator(shared_cluster, admin_page):
    try:
        shared_cluster.kill_nodes("worker-2")
        admin_page.wait_for_text(".node.down", "worker-2")
        shared_cluster.kill_nodes("coordinator-1")
        admin_page.wait_for_text("#nodes.stale .error", "the coordinator is unreachable")
    finally:
        shared_cluster.start_nodes()
    admin_page.wait_for_text("#login:not([hidden]) .error", "the coordinator has restarted")


def test_archive_shows_its_state_and_error(shared_cluster, admin_page, tmp_path):
    admin_page.wait_for_text("#archive", "No archive is running")
    shared_cluster.run_tool("archive", "start", tmp_path / "archive")
    admin_page.wait_for_text("#archive table", "running")
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    admin_page.wait_for_text("#archive .alert", "is missing")
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    admin_page.wait_for_text("#archive table", "running")
    shared_cluster.run_tool("archive", "stop")
