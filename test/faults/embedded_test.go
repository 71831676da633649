package main

import "testing"

func TestShortRunWithEmbeddedRows(t *testing.T) {
	t.Parallel()
	h := runDrill(t, 5, shortRun("-embedded", "-shards", "0", "-members", "1", "-switches", "4", "-only", "(kill|pause) (worker|gateway|control)")...)
	if h.Committed() < 1 || len(h.Faults) < 4 {
		t.Errorf("%d switches committed, with %d faults", h.Committed(), len(h.Faults))
	}
}
