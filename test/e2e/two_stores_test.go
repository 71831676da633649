package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

const oneTable = "name: wave\nsource: {url: %q}\ntarget: {url: %q}\ntables: [%s]\n"

var fewestNodes = []string{"--control-nodes", "1", "--source-nodes", "1", "--target-shards", "1", "--gateways", "1", "--workers", "1"}

// twoStores moves accounts for good, leaves coupons on the source, and returns the URL of a second document store.
func twoStores(t *testing.T) (cluster *clitest.Cluster, app *client.Client, second string) {
	cluster = startAccounts(t, fewestNodes...)
	cluster.Must("cutover")
	cluster.Must("finish")
	app = must(client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways}))(t)
	t.Cleanup(func() { app.Close() })
	createPlain(t, app, "coupons")
	return cluster, app, clitest.Up(t, fewestNodes...).Target
}

func TestTrialIntoAnotherStoreLeavesALostShardRefused(t *testing.T) {
	cluster, app, second := twoStores(t)
	shard, backup := cluster.Role(node.Target)[0], t.TempDir()+"/data"
	check(t, shard.Stop(), os.CopyFS(backup, os.DirFS(node.DataDir(shard.Dir))), shard.Start())
	awaitBalance(t, app, "target", 1)
	must(app.Do(t.Context(), client.Put("accounts", client.Values{"balance": 77}, 1)))(t)
	check(t, shard.Wipe(), os.Rename(backup, node.DataDir(shard.Dir)), shard.Start())
	clitest.Eventually(t, "the loss to show", func() bool {
		_, _ = app.Do(t.Context(), client.Get("accounts", 1)) // A gateway finds it.
		return len(cluster.Status().Lost) > 0
	})
	cluster.Start(fmt.Sprintf(oneTable, cluster.Source, second, "coupons"))
	cluster.Ready()
	cluster.Must("abort")
	if len(cluster.Status().Lost) == 0 {
		t.Error("the loss was forgotten, though nobody accepted it")
	}
}

func TestEarlierWavesFenceDoesNotShutThePresentOne(t *testing.T) {
	cluster, app, second := twoStores(t)
	cluster.Start(fmt.Sprintf(oneTable, cluster.Source, second, "coupons"))
	cluster.Ready()
	if _, err := app.Do(t.Context(), client.Get("accounts", 1), client.Put("coupons", nil, 1)); err == nil {
		t.Fatal("a transaction over two stores was served")
	}
	must(app.Do(t.Context(), client.Put("coupons", nil, 1)))(t)
}

func TestSourceUnderAnotherNameSharesTransactionsWithItsOtherTables(t *testing.T) {
	t.Parallel()
	cluster := clitest.Up(t, fewestNodes...)
	app := must(client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways}))(t)
	defer app.Close()
	use := func() {
		t.Helper()
		createPlain(t, app, "coupons")
		must(app.Do(t.Context(), client.Put("accounts", nil, 1), client.Put("coupons", nil, 1)))(t)
		createPlain(t, app, "accounts")
	}
	createPlain(t, app, "accounts")
	use()
	cluster.Start(fmt.Sprintf(oneTable, strings.ReplaceAll(cluster.Source, "127.0.0.1", "localhost"), cluster.Target, "accounts"))
	use()
	cluster.Ready()
	use()
	cluster.Must("abort")
	use()
}
