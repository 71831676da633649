package main

import (
	"os"
	"strings"
	"testing"
)

func TestAimed(t *testing.T) {
	t.Parallel()
	h, verdict := runDrillBeyond(t, 10, bothKnownWaits, shortRun(strings.Split(os.Getenv("ARGS"), "_")...)...)
	t.Log(len(h.Faults), verdict)
}

func TestAimedBuiltIn(t *testing.T) {
	t.Parallel()
	runDrill(t, 6, "run", "-seed", "9122", "-duration", "0s", "-switches", "5", "-sleep", "30s", "-keys", "10000")
}
