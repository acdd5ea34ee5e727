"""Libraries for caches, sessions, locks, limits and jobs, given nothing but a URL."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from fleet import ROOT, Fleet, Tenant


@pytest.mark.parametrize(
    "program",
    [
        "with_django.py",
        "with_flask_session.py",
        "with_locks_and_limits.py",
        pytest.param("with_redlock_and_limiter.js", marks=pytest.mark.needs("node")),
        pytest.param("with_bullmq.js", marks=pytest.mark.needs("node")),
        pytest.param("with_express_and_keyv.js", marks=pytest.mark.needs("node")),
        "with_celery.py",
        "with_channels.py",
        "with_dramatiq.py",
        "with_rq.py",
        pytest.param("with_sidekiq.rb", marks=pytest.mark.needs("sidekiq")),
        pytest.param("with_socket_io.js", marks=pytest.mark.needs("node")),
    ],
)
def test_it_runs_unchanged(fleet: Fleet, tenant: Tenant, program: str) -> None:
    environment = {
        **os.environ,
        "REDIS_URL": f"rediss://{tenant.name}:{tenant.secret}@localhost:{fleet.port(tenant, relayed=True)}/0",
        "SSL_CERT_FILE": fleet.ca,
        "NODE_EXTRA_CA_CERTS": fleet.ca,
        "NODE_PATH": str(ROOT / ".tools/node_modules"),
    }
    command = [
        {".js": "node", ".py": sys.executable, ".rb": "ruby"}[Path(program).suffix],
        str(Path(__file__).parent / "programs" / program),
    ]
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert (done.stdout, done.returncode) == ("done\n", 0), done.stderr
