# From the repository's root:  docker build -f deploy/Dockerfile -t spareline .
#
# The image holds the `spareline` command, the Python package with PyTorch, and the examples.
FROM rust:1.95-bookworm AS build
# Debian drops superseded versions, so pinning them would break the build.
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install -y --no-install-recommends python3-venv \
    && rm -rf /var/lib/apt/lists/*
WORKDIR /src
COPY . .
# pyproject.toml has the versions.
# hadolint ignore=DL3013
RUN --mount=type=cache,target=/usr/local/cargo/registry \
    --mount=type=cache,target=/src/target \
    python3 -m venv /opt/spareline \
    && /opt/spareline/bin/pip install --no-cache-dir ".[torch]" \
    && cp -r examples /opt/spareline/

FROM debian:bookworm-slim
# The roots are for an S3 store. The probes use curl, as the kubelet has no client certificate.
# PyTorch looks up the name of its user. torch.compile and Triton need a compiler and Python's headers.
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates curl g++ python3 python3-dev \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --no-log-init --uid 65532 --user-group --create-home --home-dir /var/lib/spareline spareline
COPY --from=build /opt/spareline /opt/spareline
ENV PATH=/opt/spareline/bin:$PATH
USER 65532:65532
WORKDIR /var/lib/spareline
ENTRYPOINT ["spareline"]
CMD ["--help"]
