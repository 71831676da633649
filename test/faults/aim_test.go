package main

import (
	"os"
	"strings"
	"testing"
)

func TestAimed(t *testing.T) {
	h, verdict := runDrillBeyond(t, 10, bothKnownWaits, shortRun(strings.Split(os.Getenv("ARGS"), "_")...)...)
	t.Log(len(h.Faults), verdict)
	t.Error("keep the logs")
}
