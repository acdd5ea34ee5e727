"""A fleet made as the operator's guide says, from a fleet file and the units of `init`. It needs root."""

import json
import re
import shlex
import subprocess
from collections.abc import Mapping
from contextlib import closing
from pathlib import Path

from disks import Disk
from fleet import KEELBOX, Tenant
from lab import Lab, Labs
from waiting import eventually

PORTS = {
    "replica": {"peers": 7400, "metrics": 7401},
    "host": {"peers": 7500, "metrics": 7501, "records": 6379, "files": 9000},
}


def install(
    labs: Labs,
    hosts: int = 3,
    replicas: int = 3,
    tenants: int = 1,
    top: str = "",
    keys: Mapping[str, str] = {},
    disks: Mapping[str, Disk] = {},
    programs: Path | None = None,
) -> Lab:
    """`top` goes at the top of the fleet file, and `keys` into the named nodes' tables.

    Every node runs `KEELBOX`, unless `programs` is a folder with those that the units name.
    """
    folder = labs.new_folder()
    kinds = {f"ledger-{n}": "replica" for n in range(replicas)} | {f"host-{n}": "host" for n in range(hosts)}
    ports = {
        name: {service: port + 1000 * labs.count + 10 * number for service, port in PORTS[kind].items()}
        for number, (name, kind) in enumerate(kinds.items())
    }
    tables = [
        f'[[{kind}]]\nname = "{name}"\naddress = "127.0.0.1"\nlisten = "127.0.0.1"\n'
        f'disk = "{folder / name}"\n'
        f"threads = 2\nports = {{ {', '.join(f'{k} = {v}' for k, v in ports[name].items())} }}\n"
        f"{keys.get(name, '')}\n"
        for name, kind in kinds.items()
    ]
    (folder / "fleet.toml").write_text("\n".join([top, *tables]))
    out = folder / "fleet"
    subprocess.run([KEELBOX, "init", folder / "fleet.toml", "--out", out], check=True)

    def node(name: str) -> dict[str, object]:
        listen = {service: f"127.0.0.1:{port}" for service, port in ports[name].items()}
        files = {"disk": str(folder / name), "log": str(folder / f"{name}.log")}
        return {"name": name, "pid": None, "listen": listen, "argv": argv_of(out, name, programs), **files}

    nodes = {kind: [node(name) for name in kinds if kinds[name] == kind] for kind in PORTS}
    access = {"ca": str(out / "ca.pem"), "admin_config": str(out / "admin.toml"), "tenants": []}
    (folder / "cluster.json").write_text(
        json.dumps(access | {"ledger": nodes["replica"], "hosts": nodes["host"]})
    )
    lab = labs.enter_context(closing(Lab(folder, labs, disks, KEELBOX)))
    for name in kinds:
        lab.disk(name).mkdir()
        if name in disks:
            disks[name].install(lab.disk(name))
    for name in lab.replicas:
        sealed = [f"--bundle={out}/nodes/{name}/bundle", f"--platform-key={out}/nodes/{name}/platform.key"]
        subprocess.run([KEELBOX, "format-ledger", *sealed, "--disk", lab.disk(name)], check=True)
    lab.start(*kinds)
    eventually("all nodes are well", lambda: all(lab.monitor(name, "/health")[0] == 200 for name in kinds))
    for number in range(tenants):
        made = json.loads(lab.admin("tenant", "create", f"t{number:05}", "--json"))
        lab.tenants.append(Tenant(made["name"], made["secret"], made["host"]))
    return lab


def argv_of(out: Path, name: str, programs: Path | None = None) -> list[str]:
    unit = (out / "nodes" / name / f"keelbox-{name}.service").read_text()
    (line,) = re.findall("^ExecStart=(.*)", unit, re.MULTILINE)
    line = line.replace("/etc/keelbox/", f"{out}/nodes/")
    if programs:
        return shlex.split(line.replace("/usr/local/bin", str(programs)))
    return [str(KEELBOX), *shlex.split(line.replace("keelbox-enclave", "keelbox enclave"))[1:]]
