version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - forbidigo
    - gocognit
    - gocritic
    - intrange
    - misspell
    - modernize
    - revive
    - unconvert
    - unparam
    - wastedassign
  settings:
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: (retry\.Sleep|time\.(Sleep|Tick|NewTicker)|Rounds\.Join)$
          msg: a control node repeats with a duty.Chore, and waits for something with retry.Pace.Until
        - pattern: \.(Prepare|MoveFence|SealAt|OpenSealed|CloseForGood|Retire)$
          msg: only switchover and the warden prepare, fence or retire a store
    gocognit:
      min-complexity: 30
  exclusions:
    presets:
      - std-error-handling
    rules:
      - linters: [forbidigo]
        text: duty\.Chore
        path-except: internal/role/control/
      - linters: [forbidigo]
        text: only switchover
        path: internal/(core/switchover|role/control/warden|connector|engine|core/side/sidetest|core/side/memside)/|test/faults/
      - linters: [forbidigo]
        path: _test\.go
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true
