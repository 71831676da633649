package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestAGatewayThatHasMissedAWholeWaveRefusesNothingThatTheTargetTakes(t *testing.T) {
	cluster := startAccounts(t)
	cluster.Must("cutover")
	cluster.Must("finish")
	app := must(client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways[:1]}))(t)
	defer app.Close()
	createPlain(t, app, "coupon")
	both := func() error {
		_, err := app.Do(t.Context(), client.Get("accounts", 1), client.Put("coupon", nil, 1))
		return err
	}
	invalid := func() bool {
		refusal, refused := errors.AsType[*client.Error](both())
		return refused && refusal.Code == "invalid"
	}
	clitest.Eventually(t, "a transaction over two databases to be refused", invalid)
	gateway := cluster.Role(node.Gateway)[0]
	check(t, gateway.Pause())
	cluster.Start(fmt.Sprintf("name: second\nsource: {url: %q}\ntarget: {url: %q}\ntables: [coupon]\n", cluster.Source, cluster.Target))
	cluster.Ready()
	cluster.Must("cutover")
	for _, control := range cluster.Role(node.Control) {
		check(t, control.Pause())
	}
	check(t, gateway.Resume())
	if invalid() {
		t.Error("a transaction over both waves is invalid, with both live on the target")
	}
	for _, control := range cluster.Role(node.Control) {
		check(t, control.Resume())
	}
	clitest.Eventually(t, "the transaction to be taken", func() bool { return both() == nil })
}
