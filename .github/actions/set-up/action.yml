name: Set up
description: Adds Python, Helm, the Rust components and a cache to the image `rust:1.95-bookworm`.

runs:
  using: composite
  steps:
    - shell: bash
      run: |
        apt-get update -qq
        apt-get install -qq --no-install-recommends python3-dev python3-venv
        rustup component add clippy rustfmt
    - uses: azure/setup-helm@v4
    - uses: Swatinem/rust-cache@v2
