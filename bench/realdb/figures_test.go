package main

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

func TestMain(m *testing.M) { clitest.Main(m) }

// The program fails unless the target has the source's values after each run.
func TestEveryFigureRunsAtATinySize(t *testing.T) {
	t.Parallel()
	prereq.Programs(t, "initdb", "mongod")
	for name := range figures {
		if name == "peak-mixed" { // It has nothing that peak-large-mixed lacks.
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if strings.HasPrefix(name, "peak") || name == "lag" {
				budget.Admit(t, 3) // Its load never rests, so on shared cores replay may never catch up.
			} else {
				budget.Admit(t, 1)
			}
			tables := 10
			if figures[name].data.smallRows > 0 {
				tables += largeTables
			}
			command := exec.CommandContext(t.Context(), "go", "run", ".", name, "--json", "--tidemark", clitest.Binary, "--limits",
				"--rounds", "1", "--scale", "0.001", "--tables", strconv.Itoa(tables), "--writes", "2000", "--reads", "50", "--duration", "500ms", "--every", "1s")
			var text bytes.Buffer
			command.Stderr = &text
			output, err := command.Output()
			var results []result
			if err == nil {
				err = json.Unmarshal(output, &results)
			}
			if err != nil || len(results) == 0 {
				t.Fatalf("%d results: %v\n%s", len(results), err, &text)
			}
			if figures[name].data.mixed {
				checkMixedRun(t, results[len(results)-1], text.String())
			}
			checkMeasured(t, name, results)
		})
	}
}

func checkMeasured(t *testing.T, name string, results []result) {
	for _, r := range results {
		// A short stage of a steady load may fall between two batches, and so have no rows.
		uncopied := r.Figure == name+" copy" && r.Rows == 0
		if uncopied || r.Seconds <= 0 || r.Lag != nil && r.Lag.Probes == 0 || r.Delay != nil && r.Delay.P50Seconds == 0 {
			t.Errorf("nothing was measured: %v", r)
		}
	}
}

func checkMixedRun(t *testing.T, r result, text string) {
	type made struct {
		kind     string
		onTarget bool
	}
	writes, onTarget := map[made]int64{}, false
	for _, p := range r.Phases {
		onTarget = onTarget || p.Name == wayBackPhase
		for kind, k := range p.Mix {
			if k.Writes > 0 {
				writes[made{kind, onTarget}] += k.Writes
			}
		}
	}
	if len(writes) != 2*4 {
		t.Errorf("some kind was not written on some side: %v\n%s", writes, text)
	}
	if strings.Contains(text, "go through the gateways") {
		t.Errorf("the Go client was not used:\n%s", text)
	}
	for _, want := range []string{"t19 turns hot", "t18 turns hot", " markers=", " notes_mb=", " slot_mb=", " etcd_mb=", "all rows swept at"} {
		if !strings.Contains(text, want) {
			t.Errorf("nothing says %q:\n%s", want, text)
		}
	}
}
