# What the host chooses: ports, bundles, and coming back

## A port in the wrong place

The monitoring port has the certificate that tenants trust. With `--files` and `--metrics` swapped, boto3 took its 404 for
"no such object". Changing the 404 was not enough: a bucket may be named `health` or `metrics`, so `HEAD /health` found a
bucket, and `PUT /health` created one.

| Option | Verdict |
|---|---|
| A certificate of its own for monitoring | The cleanest, but old bundles have none, and Prometheus is told to trust `ca.pem` |
| ALPN | Stock S3 clients and Prometheus offer the same protocols |
| Paths that no bucket can have | It breaks every probe |
| **Answer only requests that no tenant can have sent** | Every S3 request is signed, in a header, a query or a form. Those get 503, which means "no effect" |

The other pairs were safe already: the links' authority is another one, and neither Redis nor HTTP clients parse the other's
replies. A test now tries each pair with stock clients.

## An old bundle

A bundle cannot be made to expire, since the host sets the clock. One with `copies = 1` created tenants with no mirror, and
`status` compared each tenant with its own descriptor. Keeping `copies` in the ledger would be strongest, but needs a new
command that somebody must remember to run. Only the administrator creates tenants, so the order now names the fleet's
copies, and the enclave refuses if its bundle has fewer. An `admin.toml` from the first release does not say, and then the
highest figure in the hosts' bundles counts. That fallback is fooled if every host that is asked has kept its old bundle.

## A revoked host

Each service hands its links to tasks of its own, so cancelling the task that accepted a link would not close it. Each link
to a host is instead wrapped in a stream that checks one flag on every read and write.

Revoking cannot take back the fleet key. That would need a new key, every tenant's key replaced, and every region written
again. The docs say so.
