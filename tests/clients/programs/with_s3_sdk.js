// Uploads, presigned URLs and a batch delete, with the default settings of the AWS SDK for JavaScript.
const assert = require("node:assert/strict");
const { createHash, randomBytes } = require("node:crypto");
const { Readable } = require("node:stream");
const { S3, GetObjectCommand, PutObjectCommand } = require("@aws-sdk/client-s3");
const { Upload } = require("@aws-sdk/lib-storage");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

async function main() {
  const client = new S3({ forcePathStyle: true });
  const Bucket = "bucket";
  const read = async (Key) => Buffer.from(await (await client.getObject({ Bucket, Key })).Body.transformToByteArray());
  const putByUrl = async (options, body) =>
    (await fetch(await getSignedUrl(client, new PutObjectCommand({ Bucket, ...options })), { method: "PUT", body })).status;
  await client.createBucket({ Bucket });

  const large = randomBytes(12 << 20);
  await new Upload({ client, params: { Bucket, Key: "parts", Body: Readable.from([large]) } }).done();
  await client.putObject({ Bucket, Key: "stream", Body: Readable.from([large]), ContentLength: large.length });
  assert(large.equals(await read("parts")) && large.equals(await read("stream")));

  assert.equal(await putByUrl({ Key: "a b/é", Metadata: { colour: "blue" } }, "data"), 200);
  assert.deepEqual((await client.headObject({ Bucket, Key: "a b/é" })).Metadata, { colour: "blue" });
  const url = await getSignedUrl(client, new GetObjectCommand({ Bucket, Key: "a b/é" }));
  assert.equal(await (await fetch(url)).text(), "data");
  const checked = { Key: "checked", ChecksumSHA256: createHash("sha256").update("data").digest("base64") };
  assert.deepEqual([await putByUrl(checked, "other"), await putByUrl(checked, "data")], [400, 200]);
  const headers = { "If-None-Match": "*", "Content-Disposition": "inline", "Content-Type": "a/b", "Cache-Control": "no-store" };
  const options = { IfNoneMatch: "*", ContentDisposition: "inline", ContentType: "a/b", CacheControl: "no-store" };
  const once = await getSignedUrl(client, new PutObjectCommand({ Bucket, Key: "named", ...options }));
  const putOnce = async (headers) => (await fetch(once, { method: "PUT", body: "data", headers })).status;
  assert.deepEqual([await putOnce(headers), await putOnce(headers), await putOnce({})], [200, 412, 403]);
  await client.putObject({ Bucket, Key: "named", Body: "", ContentDisposition: 'attachment; filename="résumé.pdf"' });

  const Objects = (await client.listObjectsV2({ Bucket })).Contents.map(({ Key }) => ({ Key }));
  assert.equal((await client.deleteObjects({ Bucket, Delete: { Objects } })).Deleted.length, 5);
  await client.deleteBucket({ Bucket });
  console.log("done");
}

main();
