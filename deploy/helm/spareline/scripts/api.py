"""Calls the Kubernetes API from a pod. The image has no client library, and this needs none."""

import json
import os
import ssl
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

ACCOUNT = Path("/etc/spareline/api")


def call(method: str, path: str, body: object = None) -> Any:
    server = HTTPSConnection(
        os.environ["KUBERNETES_SERVICE_HOST"],
        int(os.environ["KUBERNETES_SERVICE_PORT"]),
        context=ssl.create_default_context(cafile=ACCOUNT / "ca.crt"),
        timeout=30,
    )
    headers = {
        "Authorization": f"Bearer {(ACCOUNT / 'token').read_text()}",
        "Content-Type": "application/merge-patch+json" if method == "PATCH" else "application/json",
    }
    server.request(method, path, json.dumps(body) if body else None, headers)
    with server.getresponse() as answer:
        if answer.status >= 300:
            raise OSError(f"{method} {path}: {answer.read().decode()}")
        return json.load(answer)
