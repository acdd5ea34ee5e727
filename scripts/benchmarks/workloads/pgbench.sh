# Prints pgbench's rate with one client and with eight, for $1 seconds each, and `t` if the books balance.
export PATH="$(pg_config --bindir):$PATH" PGHOST="$(mktemp -d)" PGDATA=data PGDATABASE=postgres
initdb --auth=trust >/dev/null
pg_ctl start -s -l "$PGHOST/log" -o "-k $PGHOST -h ''"
trap 'pg_ctl stop -s; rm -r "$PGHOST"' EXIT
pgbench -iq -s10 2>/dev/null
for clients in 1 8; do
    pgbench -n -c$clients -j$clients -T"$1" | awk '/^tps/ { print $3 }'
done
psql -Atc 'SELECT sum(abalance) = (SELECT sum(delta) FROM pgbench_history) FROM pgbench_accounts'
