# A tag such as v0.2.0 tests, builds and publishes. Started by hand, this does all but publish.
name: release

on:
  push:
    tags: ["v*"]
  workflow_dispatch:

permissions:
  contents: read

jobs:
  test:
    uses: ./.github/workflows/test.yml

  build:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - run: make dist
      - name: The tag and the changelog name this version
        if: github.ref_type == 'tag'
        run: |
          test -f "dist/moorings-${GITHUB_REF_NAME#v}.tar.gz"
          grep -qxF "## ${GITHUB_REF_NAME#v}" CHANGELOG.md
      - uses: actions/upload-artifact@v4
        with:
          name: dist
          path: dist

  # The very wheel that will be published, on the oldest glibc that it claims, with no Rust.
  install:
    needs: build
    runs-on: ubuntu-24.04
    container: almalinux:8
    strategy:
      matrix:
        python: ["3.11", "3.12"]
    steps:
      - uses: actions/download-artifact@v4
        with:
          name: dist
      - run: dnf install --assumeyes python${{ matrix.python }}
      - run: python${{ matrix.python }} -m venv env && env/bin/pip install --only-binary=':all:' ./*.whl
      - run: env/bin/moorings demo

  publish:
    if: github.event_name == 'push'
    needs: [test, install]
    runs-on: ubuntu-24.04
    # Trusted publishing: the index must know this workflow and environment, and no token is stored.
    environment: release
    permissions:
      id-token: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          name: dist
          path: dist
      - uses: pypa/gh-action-pypi-publish@release/v1
