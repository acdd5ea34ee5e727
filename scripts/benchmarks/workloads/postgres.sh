# Runs PostgreSQL at $PGPORT in the current folder, with the tables of page.py.
if [ "$(id -u)" = 0 ]; then chown nobody .; user="setpriv --reuid=nobody --regid=65534 --clear-groups"; fi
bin=$(pg_config --bindir)
if [ ! -d data ]; then
    $user "$bin/initdb" -U postgres --auth=trust --no-sync new >/dev/null
    $user "$bin/postgres" --single -D new postgres >/dev/null 2>&1 <<'SQL'
CREATE TABLE items AS SELECT id, id * 7 + 1 AS next FROM generate_series(0, 999) AS id; CREATE INDEX ON items (id)
CREATE TABLE visits AS SELECT 0 AS count
SQL
    mv new data
fi
rm -f data/postmaster.pid
exec $user "$bin/postgres" -D data -k '' -c log_min_messages=panic
