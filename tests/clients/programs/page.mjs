// A page that uses a bucket in every way that a browser can. It reports what happened, and then submits a form.
import { GetObjectCommand, ListObjectsV2Command, PutObjectCommand, S3Client } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";

const given = await (await fetch("/given")).json();
const { Bucket, endpoint, credentials } = given;
const s3 = new S3Client({ endpoint, credentials, region: "any", forcePathStyle: true, maxAttempts: 1 });
const data = Uint8Array.from({ length: 6 << 20 }, (_, at) => at % 256);
const isData = (bytes) => bytes.length === data.length && bytes.every((byte, at) => byte === data[at]);

// Watching the progress makes the browser send a preflight.
function post(file) {
  const [form, request] = [new FormData(), new XMLHttpRequest()];
  Object.entries({ ...given.form.fields, file }).forEach((field) => form.append(...field));
  return new Promise((resolve, reject) => {
    request.upload.onprogress = () => {};
    request.onload = () => resolve([request.status, request.responseXML.querySelector("Key, Code").textContent]);
    request.onerror = () => reject(new TypeError());
    request.open("POST", given.form.url);
    request.send(form);
  });
}

const steps = {
  async put() {
    const answer = await fetch(given.put, { method: "PUT", body: new Blob([data], { type: "image/png" }) });
    return answer.headers.get("ETag");
  },
  get: async () => isData(await (await fetch(given.get)).bytes()),
  range: async () => [...(await (await fetch(given.get, { headers: { Range: "bytes=-2" } })).bytes())],
  absent: async () => (await fetch(given.absent)).status,
  forged: async () => (await fetch(`${given.put}00`, { method: "PUT", body: data })).status,
  post: () => post(new File([data], "posted é.bin")),
  tooLarge: () => post(new File([data, data], "large")),
  sdkPut: async () => (await s3.send(new PutObjectCommand({ Bucket, Key: "sdk", Body: data }))).ETag,
  sdkParts: async () => (await new Upload({ client: s3, params: { Bucket, Key: "parts", Body: data } }).done()).Key,
  async sdkGet() {
    const { Body } = await s3.send(new GetObjectCommand({ Bucket, Key: "parts" }));
    return isData(await Body.transformToByteArray());
  },
  sdkAbsent: () => s3.send(new GetObjectCommand({ Bucket, Key: "absent" })),
  sdkList: async () => (await s3.send(new ListObjectsV2Command({ Bucket }))).KeyCount,
};
const report = {};
for (const [name, step] of Object.entries(steps)) report[name] = await step().catch((error) => error.name);
await fetch(`/report?${encodeURIComponent(JSON.stringify(report))}`);

const add = (parent, tag, properties) => parent.appendChild(Object.assign(document.createElement(tag), properties));
const form = add(document.body, "form", { action: given.form.url, method: "post", enctype: "multipart/form-data" });
const chosen = new DataTransfer();
chosen.items.add(new File([data], "submitted.bin"));
for (const [name, value] of Object.entries(given.redirecting)) add(form, "input", { type: "hidden", name, value });
add(form, "input", { type: "file", name: "file", files: chosen.files });
add(form, "input", { type: "submit", name: "send" }).click();
