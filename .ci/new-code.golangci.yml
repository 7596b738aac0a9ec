# Limits that older code does not meet yet. `.ci/run lint` applies them to changed lines, beside those of .golangci.yml.
version: "2"
run:
  allow-parallel-runners: true
  relative-path-mode: gomod
linters:
  default: none
  enable: [gocyclo, lll]
  settings:
    gocyclo:
      min-complexity: 20
    lll:
      line-length: 140
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
