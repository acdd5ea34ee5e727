"""What a client sends after a refused SELECT or login is meant for other data, and must not touch this."""

import subprocess

import pytest
from fleet import Fleet, Tenant
from raw import Raw, Word

MEANT_FOR_OTHER_DATA: list[tuple[Word, ...]] = [
    ("SET", "nonce", 0),
    ("GET", "nonce"),
    ("FLUSHDB",),
    ("WATCH", "nonce"),
]


def words_of(replies: list[bytes]) -> str:
    return b" ".join(reply.split()[0] for reply in replies).decode()


@pytest.mark.bug("B287")
@pytest.mark.needs("valkey-cli")
def test_valkey_cli_does_not_flush_database_0_in_place_of_another(fleet: Fleet, tenant: Tenant) -> None:
    fleet.redis(tenant).set("nonce", 77)
    login = f"--tls --cacert {fleet.ca} -p {fleet.port(tenant)} --user {tenant.name} --pass {tenant.secret}"
    said = subprocess.run(["valkey-cli", *login.split(), "-n", "99", "flushdb"], capture_output=True)
    assert fleet.redis(tenant).get("nonce") == b"77"
    assert b"SELECT was refused" in said.stdout + said.stderr


@pytest.mark.bug("B287")
@pytest.mark.parametrize("relayed", [False, True])
@pytest.mark.parametrize("refused", ["SELECT 99", "SELECT x", "SELECT 1 2", "before the login", "AUTH"])
def test_no_key_is_touched_through_any_moves_until_the_client_has_chosen_again(
    fleet: Fleet, tenant: Tenant, relayed: bool, refused: str
) -> None:
    fleet.redis(tenant).set("nonce", 77)
    client, other = Raw.stranger(fleet, tenant, relayed), fleet.tenants[0]
    login = ("AUTH", tenant.name, tenant.secret)
    if refused == "before the login":
        assert words_of(client.pipeline(("SELECT", 99), login)) == "-NOAUTH +OK"
    else:
        wish = ("AUTH", other.name, other.secret) if refused == "AUTH" else tuple(refused.split())
        assert words_of(client.pipeline(login, wish, ("DEL", "nonce"))) == "+OK -ERR -ERR"
    for host in [*(host for host in fleet.hosts if host != tenant.host), tenant.host]:
        assert words_of(client.pipeline(("MULTI",), ("SELECT", 0), ("DISCARD",))) == "+OK +QUEUED +OK"
        assert words_of(client.pipeline(*MEANT_FOR_OTHER_DATA)) == "-ERR -ERR -ERR -ERR"
        replies = client.pipeline(("UNWATCH",), ("MULTI",), ("DEL", "nonce"), ("EXEC",), ("PING",))
        assert words_of(replies) == "+OK +OK -ERR -EXECABORT +PONG"
        fleet.admin("tenant", "move", tenant.name, "--to", host)
    remedy = login if refused == "AUTH" else ("SELECT", 0)
    assert words_of(client.pipeline(("INCR", "nonce"), remedy, ("INCR", "nonce"))) == "-ERR +OK :78"
    for count, host in enumerate((host for host in fleet.hosts if host != tenant.host), 79):
        fleet.admin("tenant", "move", tenant.name, "--to", host)
        assert client.call("INCR", "nonce") == b":%d\r\n" % count


@pytest.mark.bug("B323")
def test_any_refused_wish_for_another_login_counts(fleet: Fleet, tenant: Tenant) -> None:
    client = Raw.logged_in(fleet, tenant)
    for wish in ["HELLO 4 AUTH t s", "HELLO 2 AUTH t s SETNAME é", "AUTH s", "RESET"]:
        client.pipeline(*(tuple(command.split()) for command in wish.split(";")))
        replies = client.pipeline(("SET", "k", 1), ("AUTH", tenant.name, tenant.secret), ("EXISTS", "k"))
        assert words_of(replies) == "-ERR +OK :0", wish


@pytest.mark.bug("B323")
@pytest.mark.parametrize("relayed", [False, True])
@pytest.mark.parametrize("end", ["EXEC", "DISCARD"])
def test_a_login_in_a_transaction_counts_if_it_names_another_tenant(
    fleet: Fleet, tenant: Tenant, relayed: bool, end: str
) -> None:
    client, login = Raw.logged_in(fleet, tenant, relayed), ("AUTH", tenant.name, tenant.secret)
    for wish in ["AUTH t s", "HELLO 2 AUTH t s", "AUTH s", "RESET"]:
        replies = client.pipeline(("MULTI",), tuple(wish.split()), login, (end,), ("INCR", "n"), login)
        assert words_of(replies[-2:]) == "-ERR +OK", wish
    assert client.pipeline(("MULTI",), login, (end,), ("INCR", "n"))[-1] == b":1\r\n"
