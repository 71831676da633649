package e2e

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestTheGatewayServesAnEarlierWaveOfTheBuiltInPair(t *testing.T) {
	cluster := startAccounts(t)
	cluster.Must("cutover")
	cluster.Must("finish")
	app := must(client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways}))(t)
	defer app.Close()
	check(t, app.CreateTable(t.Context(), client.Table{Name: "coupon", Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}))
	start := []string{"start", "-f", cluster.File(fmt.Sprintf("name: second\nsource: {url: %q}\ntarget: {url: %q}\ntables: [coupon]\n", cluster.Source, cluster.Target))}
	ready := []string{"wait", "--for", "ready"}
	for i, command := range [][]string{start, {"abort"}, start, ready, {"cutover"}, ready, {"rollback"}, ready, {"cutover"}, {"finish"}} {
		cluster.Must(command...)
		result := must(app.Do(t.Context(), client.Add("accounts", client.Values{"balance": 1}, 1)))(t)
		if result.Rows[0].Int("balance") != int64(i+2) || result.Side != "target" {
			t.Fatalf("after %s the %s gave %v", command[0], result.Side, result.Rows[0].Map())
		}
	}
}

func TestAGatewayThatHasMissedALaterWavesAbortServesTheEarlierOne(t *testing.T) {
	cluster := startAccounts(t)
	cluster.Must("cutover")
	cluster.Must("finish")
	app := must(client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways[:1]}))(t)
	defer app.Close()
	check(t, app.CreateTable(t.Context(), client.Table{Name: "coupon", Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}))
	cluster.Start(fmt.Sprintf("name: second\nsource: {url: %q}\ntarget: {url: %q}\ntables: [coupon]\n", cluster.Source, cluster.Target))
	cluster.Ready()
	gateway := cluster.Role(node.Gateway)[0]
	check(t, gateway.Pause())
	// This answers the gateway's pending call for the route, with one that has no abort in it.
	cluster.Must("pause")
	cluster.Must("abort")
	for _, control := range cluster.Role(node.Control) {
		check(t, control.Kill())
	}
	check(t, gateway.Resume())
	clitest.Eventually(t, "the first wave's table to be served", func() bool {
		result, err := app.Do(t.Context(), client.Get("accounts", 1))
		return err == nil && result.Side == "target"
	})
}
