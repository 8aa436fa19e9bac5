# From the repository's root:  docker build -f deploy/Dockerfile -t spareline .
#
# The image holds the `spareline` command: coordinators, simulated hosts and operators' tools.
# A trainer's image needs the Python package instead; see docs/DEPLOYMENT.md.
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry \
    --mount=type=cache,target=/src/target \
    cargo build --release --locked --bin spareline \
    && cp target/release/spareline /spareline

FROM debian:bookworm-slim
# The roots are for an S3 store. The probes use curl, as the kubelet has no client certificate.
# Debian drops superseded versions, so pinning them would break the build.
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates curl \
    && rm -rf /var/lib/apt/lists/* \
    && install -d -o 65532 -g 65532 /var/lib/spareline
COPY --from=build /spareline /usr/local/bin/spareline
USER 65532:65532
WORKDIR /var/lib/spareline
ENTRYPOINT ["spareline"]
CMD ["--help"]
