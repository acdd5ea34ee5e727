"""Checks requests and replies against docs/openapi.yaml.

It is stricter than JSON Schema: an object may have only the properties that its schema lists, so a new field
cannot go undocumented. A keyword that it does not know is an error.
"""

import re
from typing import Any

import yaml  # type: ignore[import-untyped]
from api import Reply
from fleet import ROOT

TEXT = (ROOT / "docs/openapi.yaml").read_text()
DOCUMENT = yaml.safe_load(TEXT)
OPERATIONS: dict[tuple[str, str], Any] = {
    (method.upper(), path): {**it, "parameters": item.get("parameters", []) + it.get("parameters", [])}
    for path, item in DOCUMENT["paths"].items()
    for method, it in item.items()
    if method != "parameters"
}
TYPES = {dict: "object", list: "array", str: "string", int: "integer", bool: "boolean", type(None): "null"}
CHECKED = {"type", "enum", "pattern", "minimum", "items", "properties", "required", "additionalProperties"}


def resolved(node: Any) -> Any:
    if "$ref" in node:
        _, _, kind, name = node["$ref"].split("/")
        return resolved(DOCUMENT["components"][kind][name])
    if "allOf" in node:
        parts = list(map(resolved, node["allOf"]))
        properties = {name: schema for part in parts for name, schema in part["properties"].items()}
        required = [name for part in parts for name in part["required"]]
        return {"type": "object", "properties": properties, "required": required}
    return node


def check(value: Any, schema: Any, where: str) -> None:
    schema, fault = resolved(schema), f"{where} is {value!r}"
    assert schema.keys() <= CHECKED | {"description", "format"}, schema
    types = schema["type"] if isinstance(schema["type"], list) else [schema["type"]]
    assert TYPES[type(value)] in types and value in schema.get("enum", [value]), fault
    if isinstance(value, str):
        assert re.search(schema.get("pattern", ""), value), fault
    elif isinstance(value, int):
        assert value >= schema.get("minimum", value), fault
    elif isinstance(value, list):
        for item in value:
            check(item, schema["items"], f"{where}[]")
    elif isinstance(value, dict) and "properties" in schema:
        assert set(schema["required"]) <= value.keys(), fault
        assert value.keys() <= schema["properties"].keys(), f"add the new field to docs/openapi.yaml: {fault}"
        for name, item in value.items():
            check(item, schema["properties"][name], f"{where}.{name}")


def template_of(method: str, path: str) -> tuple[str, str]:
    path = path.partition("?")[0]
    [template] = {it for _, it in OPERATIONS if re.fullmatch(re.sub("{.*?}", "[^/]+", it), path)}
    return method, template


def body_schema(operation: Any) -> Any:
    if "requestBody" not in operation:
        return {"type": "null", "required": [], "properties": {}}
    return resolved(operation["requestBody"])["content"]["application/json"]["schema"]


def check_reply(method: str, path: str, reply: Reply) -> None:
    responses = OPERATIONS[template_of(method, path)]["responses"]
    response = resolved(responses[str(reply.status) if reply.status < 400 else "default"])
    if "content" in response:
        check(reply.body, response["content"][reply.headers.get_content_type()]["schema"], path)
    else:
        assert reply.body == ""
