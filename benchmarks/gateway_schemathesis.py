"""Checks the HTTPS API of a new local cluster against its OpenAPI document, with each token role.

python -m venv /tmp/schemathesis && /tmp/schemathesis/bin/pip install schemathesis
python benchmarks/gateway_schemathesis.py /tmp/schemathesis/bin/schemathesis
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.topology_file import parse_topology
from cerise.gateway.services import format_gateway_url
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole

TOPOLOGY = """
region = [{ name = "north", gateway_count = 1 }, { name = "south", gateway_count = 1 }]
line = [{ name = "north-south", regions = ["north", "south"], limit_mw = 400 }]
"""
# A schema cannot say that a window lies in the future or that a region exists, so a request that
# matches it may be refused.
EXCLUDED_CHECK = "positive_data_acceptance"


def main() -> int:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "cluster"
        alliance = initialize_cluster(path, parse_topology(TOPOLOGY))
        (path / "schemathesis.toml").write_text('[parameters]\n"path.line" = "north-south"\n')
        url = format_gateway_url(alliance.get_node("north-gateway-0"))
        command = [sys.argv[1], "run", f"{url}/openapi.json", "--tls-verify", "ca.pem"]
        command += ["--checks", "all", "--exclude-checks", EXCLUDED_CHECK, "--max-examples", "200"]
        exit_codes = []
        with LocalCluster(path) as cluster:
            cluster.start()
            for role in TokenRole:
                header = f"Authorization: Bearer {load_default_token(path, alliance, role)}"
                exit_codes.append(
                    subprocess.run([*command, "--header", header], cwd=path).returncode
                )
            log = cluster.get_node_directory("north-gateway-0").log_path.read_text()
        print(f"exit codes: {exit_codes}; exceptions in the gateway: {log.count('Traceback')}")
        return int(any(exit_codes) or "Traceback" in log)


if __name__ == "__main__":
    sys.exit(main())
