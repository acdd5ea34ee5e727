"""Writes, reads, moves and deletes a partitioned data set with pyarrow's default settings."""

import importlib
import os

arrow, fs, parquet = map(importlib.import_module, ["pyarrow", "pyarrow.fs", "pyarrow.parquet"])

files = fs.S3FileSystem(
    access_key=os.environ["AWS_ACCESS_KEY_ID"],
    secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
    endpoint_override=os.environ["AWS_ENDPOINT_URL"],
    region=os.environ["AWS_REGION"],
    tls_ca_file_path=os.environ["AWS_CA_BUNDLE"],
    allow_bucket_creation=True,
    allow_bucket_deletion=True,
)
files.create_dir("lake/tables")
table = arrow.table(
    {"id": range(3000), "blob": [os.urandom(8000) for _ in range(3000)], "day": ["a", "b"] * 1500}
)
parquet.write_to_dataset(table, "lake/tables/events", partition_cols=["day"], filesystem=files)
found = parquet.read_table("lake/tables/events", filesystem=files).sort_by("id")
assert found.select(["id", "blob"]) == table.select(["id", "blob"])
with files.open_output_stream("lake/note") as note:
    note.write(b"text")
files.move("lake/note", "lake/moved")
assert files.open_input_file("lake/moved").read_at(2, 1) == b"ex"
files.delete_dir("lake")
assert files.get_file_info("lake").type == fs.FileType.NotFound
print("done")
