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
  - Start:
      - docs/TUTORIAL.md
      - docs/HOW-IT-WORKS.md
      - docs/SUPPORT.md
  - Guides:
      - docs/PORTING.md
      - docs/PYTORCH.md
      - docs/DATA.md
      - docs/PARALLELISM.md
      - docs/MEGATRON.md
      - docs/TORCHTITAN.md
      - docs/HUGGINGFACE.md
      - docs/LIGHTNING.md
      - docs/TRAINERS.md
      - docs/MOVING.md
  - Operating:
      - docs/PLANNING.md
      - docs/DEPLOYMENT.md
      - docs/RUNBOOK.md
      - docs/PROFILING.md
      - docs/CHANGES.md
      - docs/CHECKPOINTS.md
      - docs/BAD-DATA.md
      - docs/SECURITY.md
  - Reference:
      - docs/GUARANTEES.md
      - docs/CONFIGURATION.md
      - docs/METRICS.md
      - docs/ERRORS.md
      - docs/API.md
      - docs/BENCHMARKS.md
      - docs/KNOWN-ISSUES.md
      - CHANGELOG.md
  - Internals:
      - docs/ARCHITECTURE.md
      - docs/DRILLS.md
      - CONTRIBUTING.md
      - journal/README.md
