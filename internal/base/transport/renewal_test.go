package transport

import (
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// A refusal that asks for the names would be right too.
func TestRenewalKeepsTheHostsNames(t *testing.T) {
	const host = "gateway.example"
	dir := t.TempDir()
	verify := func() error {
		return must(loadIdentity(filepath.Join(dir, string(Node))))(t).certificate.Leaf.VerifyHostname(host)
	}
	must(0, Issue(dir, []string{host}))(t)
	must(0, verify())(t)
	if err := Issue(dir, nil); err != nil {
		t.Log(err)
	}
	knownbug.Expect(t, "a renewal drops the hosts' names", "not "+host, verify())
}
