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
				"--rounds", "1", "--scale", "0.001", "--tables", strconv.Itoa(tables), "--writes", "2000", "--reads", "50", "--duration", "500ms")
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
			for _, r := range results {
				// A short stage of a steady load may fall between two batches, and so have no rows.
				uncopied := r.Figure == name+" copy" && r.Rows == 0
				if uncopied || r.Seconds <= 0 || r.Lag != nil && r.Lag.Probes == 0 || r.Delay != nil && r.Delay.P50Seconds == 0 {
					t.Errorf("nothing was measured: %v", r)
				}
			}
		})
	}
}
