package main

import (
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestMigrationThatAnEarlierProgramBeganGoesOnToTheEnd(t *testing.T) {
	stores := map[string][]string{
		"built-in": {"-built-in"}, "replica set": {"-shards", "0", "-members", "1"}, "sharded": {"-shards", "2", "-members", "1"},
	}
	for _, binary := range clitest.EarlierPrograms(t) {
		// The releases take turns, since each drill is a cluster under load.
		t.Run(filepath.Base(binary), func(t *testing.T) {
			for store, flags := range stores {
				for moment, flag := range map[string]string{"mid-copy": "-after-cutover=false", "after a cutover": "-after-cutover"} {
					t.Run(store+"/"+moment, func(t *testing.T) {
						t.Parallel()
						if h := runDrill(t, append([]string{"upgrade", "-earlier", binary, flag, "-keys", "3000", "-rate", "50"}, flags...)...); h.Committed() != 3 {
							t.Errorf("%d switches committed", h.Committed())
						}
					})
				}
			}
		})
	}
}
