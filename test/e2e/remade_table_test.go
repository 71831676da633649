package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestTableThatARestoreLostIsServedAsItIsMadeAgain(t *testing.T) {
	t.Parallel()
	cluster := clitest.Up(t, "--control-nodes", "1")
	app := must(client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways[:1]}))(t)
	defer app.Close()
	create := func(column string) {
		clitest.Eventually(t, "the table", func() bool {
			return app.CreateTable(t.Context(), client.Table{
				Name: "fees", Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: column, Type: "int64"}},
			}) == nil
		})
	}
	source, backups := append(cluster.Role(node.SourcePrimary), cluster.Role(node.SourceStorage)...), map[string]string{}
	for _, n := range source {
		backups[n.Dir] = t.TempDir() + "/data"
		check(t, n.Stop())
		check(t, os.CopyFS(backups[n.Dir], os.DirFS(node.DataDir(n.Dir))))
	}
	for _, n := range source {
		check(t, n.Start())
	}
	put := func(column string) bool {
		_, err := app.Do(t.Context(), client.Put("fees", client.Values{column: 7}, 1))
		if err != nil && strings.Contains(err.Error(), column) {
			t.Fatal(err)
		}
		return err == nil
	}
	create("gross")
	clitest.Eventually(t, "a write", func() bool { return put("gross") })
	for _, n := range source {
		check(t, n.Wipe())
		check(t, os.Rename(backups[n.Dir], node.DataDir(n.Dir)))
	}
	for _, n := range source {
		check(t, n.Start())
	}
	clitest.Eventually(t, "the loss to show", func() bool { return !put("gross") && len(cluster.Status().Lost) > 0 })
	cluster.Must("accept-loss")
	create("netted")
	clitest.Eventually(t, "a write to the new table", func() bool { return put("netted") })
}
