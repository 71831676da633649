package main

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"
)

// TestMain lets up start this test's own binary as its nodes.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		main()
	}
	os.Unsetenv("TIDEMARK_CONTROL")
	os.Unsetenv("TIDEMARK_CREDENTIALS")
	m.Run()
}

// tidemark runs a command, checks its exit code and a part of its output, and returns its standard output.
func tidemark(t *testing.T, code int, want string, args ...string) []byte {
	t.Helper()
	var stdout, stderr bytes.Buffer
	if got := run(t.Context(), args, &stdout, &stderr); got != code || !strings.Contains(stdout.String()+stderr.String(), want) {
		t.Fatalf("tidemark %s: want exit %d and %q, got exit %d and:\n%s%s", strings.Join(args, " "), code, want, got, &stdout, &stderr)
	}
	return stdout.Bytes()
}

func TestWrongUsageExitsWithTwo(t *testing.T) {
	dir := t.TempDir()
	for line, cause := range map[string]string{
		"":                                 "name a command",
		"cutovr":                           "cutovr",
		"node janitor":                     "janitor",
		"status extra":                     "extra",
		"status --wach":                    "wach",
		"status":                           "TIDEMARK_CONTROL",
		"status --control nowhere":         "HOST:PORT",
		"check --control 127.0.0.1:1":      "file",
		"check migration.yaml":             "with -f",
		"rolback":                          "did you mean rollback?",
		"init --source u":                  "target",
		"node worker --log-format xml":     "text or json",
		"wait --control 127.0.0.1:1 --for": "--for",
		"wait --control 127.0.0.1:1 --for dinner":         "ready",
		"throttle --control 127.0.0.1:1 --max-rate quick": "max-rate",
		"engine tamper --url u --table t --key [1]":       "--delete",
		"up --dir DIR --replicas 2":                       "1 or 3",
		"up --dir DIR --workers -1":                       "workers",
		"up --dir DIR --base-port 65530":                  "no room",
	} {
		args := strings.Fields(strings.ReplaceAll(line, "DIR", dir))
		tidemark(t, exitUsage, cause, args...)
		if out := tidemark(t, exitUsage, `"error"`, append([]string{"--json"}, args...)...); !json.Valid(out) {
			t.Errorf("%s --json printed %s", line, out)
		}
	}
	tidemark(t, exitFailed, "no cluster", "down", "--dir", dir)
	tidemark(t, exitDone, "cutover", "--help")
}

func TestCompletion(t *testing.T) {
	tidemark(t, exitDone, "__start_tidemark", "completion", "bash")
	tidemark(t, exitDone, "rollback", "__complete", "rol")
	tidemark(t, exitDone, "ready\n", "__complete", "wait", "--for", "")
	tidemark(t, exitDone, "yaml\n", "__complete", "check", "-f", "")
	tidemark(t, exitDone, "FilterDirs", "__complete", "down", "--dir", "")
}
