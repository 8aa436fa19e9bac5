name: Nightly

on:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  suite:
    runs-on: ubuntu-latest
    container:
      image: rust:1.95-bookworm
      options: --shm-size=4g --privileged
    timeout-minutes: 330
    strategy:
      fail-fast: false
      matrix:
        target:
          - test-seeds
          - test-model
          - test-units # with other cases than those of CI's fixed seed
          - test-promises
          - test-mesh
          - test-ending
          - test-ports
          - test-struck-loops
          - test-fakegpu-full
          - test-fakegpu-soak
          - test-random
          - test-outside-pytorch
          - test-older-torch
          - test-older-torch TORCH_VERSION=2.12
          - test-older-torch TORCH_VERSION=2.13
          - test-older-torch TORCH_VERSION=2.14
          - test-older-torch TORCH_VERSION=2.15
          - test-torchtitan-full
          - test-megatron-full
          - test-fixed-bugs
          - fuzz
          - advisories
    env:
      CI: "true"
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/set-up
      - run: make ${{ matrix.target }}
