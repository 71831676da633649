package e2e

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestComparedReadsFindDriftAndRaiseNoFalseAlarm(t *testing.T) {
	r := startFilled(t, 0, "compare_reads: 100%")
	r.Refused("compare_reads is a percentage", "check", "-f", r.File("compare_reads: 5"))
	r.CheckComparedReads("accounts", "balance", func() { r.tamper(side.Source, 3, new(7), "--silent") })
}
