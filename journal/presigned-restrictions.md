# What a presigned URL must cover

boto3 presigns in version 2 by default, which signs no listing parameter. A URL for `public/` listed `private/` once it was edited.

| Option | Why not, or why |
|---|---|
| Refuse version 2 | Every default presigned download and upload from boto3 would fail |
| Refuse every listing in version 2 | The only way to stop a holder who deletes the prefix, since what is left is exactly a URL for the whole bucket. It also refuses those who meant that |
| **Refuse a request that carries an unsigned restriction** | Kept. The URL fails the first time that its maker tries it, with the remedy in the error, so no working program hands one out. One that is handed out anyway still lists the bucket without its prefix |

Looking for the same kind found three more: conditions and stored headers on a write, the keys of a batch delete, and a signed parameter
hidden in the value before it, which version 2 signs to the same text.

`Range`, a read's conditions, `Cache-Control` and version 4's `Content-Type` may stay unsigned. Browsers add them, and the JavaScript SDK
leaves the last two out of its signature even when it is given them.

Every listing in version 2 is now refused: see [B21](bugs/B21-version-2-listings.md).
