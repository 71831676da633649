package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// A document names every column, so these rows are a hundred times as large there.
func TestSparseRowsOfAWideTableAreReplayed(t *testing.T) {
	t.Parallel()
	cluster := clitest.Up(t, "--target-shards", "1")
	app := must(client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways}))(t)
	defer app.Close()
	table := client.Table{Name: "forms", Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}
	for i := range 700 {
		table.Columns = append(table.Columns, client.Column{Name: fmt.Sprint(strings.Repeat("c", 120), i), Type: "text"})
	}
	check(t, app.CreateTable(t.Context(), table))
	cluster.Start(fmt.Sprintf("name: forms\nsource: {url: %q}\ntarget: {url: %q}\n", cluster.Source, cluster.Target))
	cluster.Ready()
	cluster.Must("pause")
	var puts []client.Op
	for id := range 5000 {
		if puts = append(puts, client.Put("forms", nil, id)); len(puts) == 1000 {
			must(app.Do(t.Context(), puts...))(t)
			puts = nil
		}
	}
	cluster.Must("resume")
	clitest.Eventually(t, "replay", func() bool { return cluster.Status().Replay.Changes >= 5000 })
	cluster.Ready()
	cluster.Must("cutover")
	if row := must(app.Do(t.Context(), client.Get("forms", 4999)))(t).Rows[0]; row.Int("id") != 4999 {
		t.Fatal("the last row did not arrive")
	}
}
