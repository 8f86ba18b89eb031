name: test

on:
  pull_request:
  push:
    branches: [main]
  workflow_call:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 120
    steps:
      - uses: actions/checkout@v4
      # The last is the default. The tests need both.
      - uses: actions/setup-python@v5
        with:
          python-version: |
            3.14
            3.11
      # For Open MPI 5 and PyTorch.
      - uses: mamba-org/setup-micromamba@v2
      # As root, since it installs packages and makes network namespaces.
      - run: sudo --preserve-env env "PATH=$PATH" "HOME=$HOME" .ci/run

  advisories:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - run: make deny DENY=advisories
