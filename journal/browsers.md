# Browsers: a certificate, preflights and forms

Chromium rejected the fleet's certificate. With that trusted, its preflight got 403 and its form 501. The options below were weighed on paper, and only the
winners were built. The figures are counts from the design, and none is a timing.

## Where the key lives

| Option | Signing requests for 300 hosts | An emptied disk | Verdict |
|---|---|---|---|
| A random key for each host, sealed on its disk | 300 at each renewal | Loses the key, and waits for the authority | Any host could cause that at will |
| One random key, sealed under the fleet's and passed around | 1 | Fetches it | It must outlast the days between request and certificate, so it is data that cannot be replaced |
| One key, derived from the fleet's and a number | 1 | Has it | Chosen |

Deriving protects the key exactly as sealing would: both fall to whoever has the fleet's key. That includes the holder of the fleet's authority file, and a revoked host whose
bundle has leaked. No number helps against those, until the fleet's key can change.

The number is a byte, so `install` finds a certificate's key by trying all 256, and nothing is remembered between the two commands. The enclave builds the request itself.
The command could have built it and asked only for a signature, but a key that signs any bytes also signs a TLS handshake.

## Where the chain lives

The ledger would give every host the newest chain at once, at the cost of a new entry, snapshot field and notice. Nothing needs that. An old chain is for a key that only enclaves have, and
the browser judges its dates. A lost chain can be installed again. So hosts save it, and ask three others at each start and then at pauses that grow to 30 s. A start keeps its S3 port's
clients in the queue for up to a second meanwhile, since a browser does not retry after a wrong certificate.

Chains are ordered by the operator's clock, raised above the newest that any host reports. A plain counter would lose to a chain that only stopped hosts have.
The number has [a ceiling that rises](bugs/B651-the-highest-certificate-blocks-renewals.md), so there is always a higher one.
`remove` is therefore no revocation: a host that is cut off and rewound can show the old chain until it expires.

## Who gets which certificate

A handshake does not say which authority its client trusts, so only the dialled name can choose. If the public certificate won for a name in both, installing it would cut off every client that has only
`ca.pem`. If it lost, it would silently do nothing. So such a name is refused, and a wildcard yields to the node's own names. Having the fleet's authority cross-sign the public issuer would serve both under one name,
but those clients would then trust all that the issuer signs.

## Preflights

A preflight has the URL and the names of the headers, and nothing else. Two tenants may have buckets of one name.

| Option | Why not |
|---|---|
| A fleet-wide index of buckets with rules | It joins tenants: one's rule would answer for another's bucket |
| The tenant in the host name | It needs wildcard DNS, and shows the tenant's name to the host in every handshake |
| Pass every preflight, and judge every request that has an `Origin` | A tool that checks its rules with a preflight is told yes, whatever they say |

A presigned URL names its tenant, so its preflight is relayed and judged, in one round trip to the ledger. Any other is passed in none. What follows a passed one is a form, which S3 also takes from any page,
or has an `Authorization` header, and is judged before it runs. That costs the SDK one more round trip for each request. For presigned requests and forms the rules are read beside the request, and add none.

A page cannot read an error that lacks CORS headers, and could not tell `TRYAGAIN` from `UNKNOWN`. Rules cannot be read just when those come. They say nothing of a tenant's data, so every page may read them.

All tenants share one origin. One could have registered a service worker for `/photos/`, and seen the presigned URLs of another's bucket of that name. A request for a worker's script is refused.

## Forms

A form's tenant is in its body. The first plan was for a relay to read that far, and then send the body on whole. But a relay takes the owner's `100 Continue` as proof of a good signature, and
bills the connection to the tenant. The owner would have had to say it before it saw the signature. So the first host moves the fields into a header, and the form then takes a `PUT`'s path,
through moves too. S3's limit of 20 KiB fits a request's head in base64.

That split is also why the framing is parsed here, on `httparse` and `memchr`: one host reads the fields, and another the file. S3 ignores what follows the file. So does Keelbox, but it looks there for a second file,
since a 204 must not mean that one of two was dropped.
