package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestLeakedCredentialsServeNeitherAfterARenewalNorForAnotherSite(t *testing.T) {
	dir := t.TempDir()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	must(Issue(dir, nil))
	leaked, err := tls.LoadX509KeyPair(filepath.Join(dir, string(Node), CertificateFile), filepath.Join(dir, string(Node), KeyFile))
	must(errors.Join(err, Issue(dir, nil)))
	authority, err := loadOrCreateAuthority(filepath.Join(dir, authorityDir), "cluster")
	must(err)
	certificate, key, err := sign(roleTemplate(Node, []string{"bank.example"}), &authority)
	must(err)
	forged, err := tls.X509KeyPair(certificate, key)
	must(err)
	roots := x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	for host, shown := range map[string]tls.Certificate{"localhost": leaked, "bank.example": forged} {
		var verdict error
		if _, err := shown.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); err == nil {
			verdict = errors.New("the certificate is trusted for " + host)
		}
		knownbug.Expect(t, "leaked credentials stay good", "is trusted", verdict)
	}
}
