package main

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestMigrationThatAnEarlierProgramBeganGoesOnToTheEnd(t *testing.T) {
	t.Parallel()
	stores := map[string]struct {
		cores float64
		flags []string
	}{
		"built-in":    {3, []string{"-built-in"}},
		"replica set": {5, []string{"-shards", "0", "-members", "1"}},
		"sharded":     {10, []string{"-shards", "2", "-members", "1"}},
	}
	for age, binary := range clitest.EarlierPrograms(t) {
		moments := map[string][]string{"mid-copy": nil, "after a cutover": {"-after-cutover"}}
		if age == 0 || filepath.Base(binary) == "v0.6.0" {
			moments["mid-copy of a second wave"] = []string{"-second-wave"}
			moments["after a second wave's cutover"] = []string{"-second-wave", "-after-cutover"}
		}
		for name, store := range stores {
			for moment, flags := range moments {
				t.Run(filepath.Base(binary)+"/"+name+"/"+moment, func(t *testing.T) {
					t.Parallel()
					args := slices.Concat([]string{"upgrade", "-earlier", binary, "-keys", "3000", "-rate", "50"}, flags, store.flags)
					if h := runDrill(t, store.cores, args...); h.Committed() != 3 {
						t.Errorf("%d switches committed", h.Committed())
					}
				})
			}
		}
	}
}
