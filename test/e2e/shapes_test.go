package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestShapedDocumentsOnTheBuiltInPair(t *testing.T) {
	t.Parallel()
	r := newProofRig(t, "--allow-tamper")
	check(t, r.app.CreateTable(t.Context(), client.Table{Name: "pay", Key: []string{"id"}, Columns: []client.Column{
		{Name: "id", Type: "text"}, {Name: "cents", Type: "int64"}, {Name: "note", Type: "text"}, {Name: "meta", Type: "json"},
	}}))
	r.do(client.Put("pay", client.Values{"meta": `{"b":true,"a":"x"}`}, "a"), client.Put("pay", client.Values{"cents": 5, "note": "n"}, "b"))
	wantDump := func(url string, want ...string) {
		t.Helper()
		if got := slices.Sorted(strings.SplitSeq(strings.TrimSpace(r.Must("engine", "dump", "--url", url, "--table", "pay")), "\n")); !slices.Equal(got, want) {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	file := fmt.Sprintf(`name: shaped
source: {url: %q}
target: {url: %q}
mapping: {"*": {omit_nulls: true, key_fields: true, ignore_fields: [__v], columns: {cents: {as: decimal}, meta: {as: document}}}}
`, r.Source, r.Target)
	r.Refused("accept_lost: [pay.meta]", "start", "-f", r.File(file))
	r.Must("start", "-f", r.File(file+"accept_lost: [pay.meta]"))
	r.Ready()
	r.Must("engine", "tamper", "--url", r.Target, "--table", "pay", "--key", `["a"]`, "--set", `{"meta": "{\"b\": false, \"a\": \"x\"}"}`)
	clitest.Eventually(t, "the drift to be found", func() bool { return r.Status().Drift == 1 })
	r.Must("repair")
	r.Must("dismiss")

	switchOver(t, r.Cluster, "cutover")
	r.do(client.Add("pay", client.Values{"cents": -7}, "b"), client.Update("pay", client.Values{"note": nil}, "b"))
	wantDump(r.Target, `{"_id":"a","id":"a","meta":{"a":"x","b":true}}`, `{"_id":"b","id":"b","cents":{"$numberDecimal":"-2"}}`)
	if proof := r.Must("verify", "--full"); !strings.Contains(proof, `["__v"] of 1 table are left out`) {
		t.Errorf("verify says: %s", proof)
	}
	switchOver(t, r.Cluster, "rollback")
	wantDump(r.Source, `{"id":"a","cents":null,"note":null,"meta":"{\"b\":true,\"a\":\"x\"}"}`, `{"id":"b","cents":-2,"note":null,"meta":null}`)
}
