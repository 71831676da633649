package realdb

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
)

// atOnce runs commands side by side, and returns the exit code and the output of each, sorted.
func (m *migration) atOnce(commands ...string) []string {
	outcomes := make([]string, len(commands))
	var running sync.WaitGroup
	for i, command := range commands {
		running.Go(func() {
			output, code := m.cli.Run(strings.Fields(command)...)
			outcomes[i] = fmt.Sprint(code, " ", output)
		})
	}
	running.Wait()
	slices.Sort(outcomes)
	return outcomes
}

func TestLeavesAtOnceEndAsIfOneCameAfterTheOther(t *testing.T) {
	m := migrate(t, setup{schema: jobsTable + twoWaves})
	m.cutover()
	m.settle()
	for _, outcome := range m.atOnce("leave jobs", "leave jobs", "leave jobs") {
		if outcome[0] != '0' {
			t.Errorf("a leave of the same table ended with %s", outcome)
		}
	}
	m.settle()
	if outcomes := m.atOnce("leave acct", "leave customers"); outcomes[0][0] != '0' || !strings.Contains(outcomes[1], "no table would be left") {
		t.Fatalf("the leaves of the last two tables ended with %q", outcomes)
	}
	m.rollback()
}
