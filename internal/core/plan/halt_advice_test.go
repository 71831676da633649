package plan

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestLossOnALiveTargetFirstNamesTheWayThatKeepsTheSource(t *testing.T) {
	onTarget, onSource := (&Halt{Cause: LiveDataLost, Side: side.Target}).String(), (&Halt{Cause: LiveDataLost, Side: side.Source}).String()
	if before, _, _ := strings.Cut(onTarget, "tidemark recopy"); !strings.Contains(before, "`tidemark rollback --without-target --accept-loss target`") {
		t.Errorf("the advice is: %s", onTarget)
	}
	if strings.Contains(onSource, "rollback") {
		t.Errorf("the advice for a live source is: %s", onSource)
	}
}
