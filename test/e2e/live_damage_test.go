package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/connector"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func (r *proofRig) awaitRefusal(id int) {
	r.t.Helper()
	clitest.Eventually(r.t, "the damaged key to be refused", func() bool {
		result, err := r.app.Do(r.t.Context(), client.Get("accounts", id))
		if err == nil {
			r.t.Fatalf("the %s serves the damaged account as %v", result.Side, result.Rows)
		}
		return strings.Contains(err.Error(), "accept-damage")
	})
}

func TestDamageOnEveryDocumentReplicaIsRefusedAndListedWhileOneIsDown(t *testing.T) {
	r := startBuiltIn(t, "", "--replicas", "3", "--source-nodes", "1", "--target-shards", "1")
	r.Ready()
	switchOver(t, r.Cluster, "cutover")
	r.Must("pause")
	r.tamper(side.Target, 1, new(-1), "--silent")
	third := r.Role(node.Target)[2]
	check(t, third.Kill())
	r.Must("resume")
	r.awaitDrift(mismatches{"[1]": plan.Different})
	r.awaitRefusal(1)
	r.Refused("1 mismatched key", "verify")
	check(t, third.Start())
	r.Must("engine", "replicas", "--url", r.Target, "--wait", "60s")
	r.Must("repair", "--accept-damage")
	awaitBalance(t, r.app, "target", -1)
}

func TestDocumentThatVanishedWithItsTwinBlocksASwitchUntilItIsAccepted(t *testing.T) {
	r := startBuiltIn(t, "", "--source-nodes", "1", "--target-shards", "1")
	r.Ready()
	switchOver(t, r.Cluster, "cutover")
	r.do(client.Put("accounts", client.Values{"balance": 9}, 999))
	check(t, connector.Tamper(t.Context(), r.Network(), r.Target, connector.Tampering{Table: "accounts", Key: "999", Delete: true, Silent: true, Traceless: true}))
	clitest.Eventually(t, "the blocker", func() bool { return strings.Contains(r.Must("status"), "refuses their keys") })
	r.awaitDrift(mismatches{"[999]": plan.Extra})
	r.awaitRefusal(999)
	r.do(client.Put("accounts", client.Values{"balance": 9}, 999))
	r.awaitDrift(mismatches{})
	r.Refused("refuses their keys", "rollback")
	r.Must("repair", "--accept-damage")
	r.do(client.Insert("accounts", client.Values{"balance": 0}, 998))
	switchOver(t, r.Cluster, "rollback")
}

func TestDamagedRowThatWasCopiedBlocksTheCutover(t *testing.T) {
	r := startBuiltIn(t, "")
	r.Ready()
	r.Must("abort")
	r.tamper(side.Source, 1, new(-1), "--silent")
	r.tamper(side.Source, 2, new(-2), "--silent")
	r.tamper(side.Source, 3, nil, "--silent")
	r.tamper(side.Source, proofAccounts, nil, "--silent")
	r.Start(fmt.Sprintf("name: again\nsource: {url: %q}\ntarget: {url: %q}\n", r.Source, r.Target))
	clitest.Eventually(t, "the finding", func() bool { return len(r.Status().Damage) > 0 })
	r.Refused("4 mismatched keys", "verify")
	r.Refused("silent damage", "cutover")
	r.Refused("is the damaged side", "repair")
	r.do(client.Put("accounts", client.Values{"balance": 2}, 2), client.Put("accounts", client.Values{"balance": 3}, 3))
	r.Refused("2 mismatched keys", "verify")
	r.Must("repair", "--accept-damage")
	switchOver(t, r.Cluster, "cutover")
	awaitBalance(t, r.app, "target", -1)
}
