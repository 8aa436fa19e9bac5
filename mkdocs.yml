# `make docs` builds the site from a copy of the tracked files, so that links to the code work too.
site_name: Spareline
docs_dir: target/docs/source
site_dir: target/docs/site
use_directory_urls: false

theme:
  name: material
  font: false
  features: [content.code.copy, navigation.indexes, navigation.sections]

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            allow_inspection: false
            separate_signature: true
            show_signature_annotations: true
            show_source: false

markdown_extensions:
  - toc:
      permalink: true
      # The same anchors as on GitHub.
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }
  - pymdownx.superfences:
      custom_fences:
        - name: mermaid
          class: mermaid
          format: !!python/name:pymdownx.superfences.fence_code_format

nav:
  - README.md
  - Tutorial: docs/TUTORIAL.md
  - Guides:
      - docs/PYTORCH.md
      - docs/PARALLELISM.md
      - docs/STREAMING.md
      - docs/TORCHTITAN.md
      - docs/HUGGINGFACE.md
      - docs/LIGHTNING.md
      - docs/TRAINERS.md
      - docs/DEPLOYMENT.md
      - docs/RUNBOOK.md
      - docs/CHANGES.md
      - docs/DRILLS.md
      - docs/PLANNING.md
  - Concepts:
      - docs/ARCHITECTURE.md
      - docs/GUARANTEES.md
      - docs/CHECKPOINTS.md
      - docs/BAD-DATA.md
      - docs/SECURITY.md
  - Reference:
      - docs/API.md
      - docs/CONFIGURATION.md
      - docs/WORKLOAD.md
      - docs/BENCHMARKS.md
      - docs/KNOWN-ISSUES.md
      - CHANGELOG.md
  - Project:
      - CONTRIBUTING.md
      - journal/README.md
