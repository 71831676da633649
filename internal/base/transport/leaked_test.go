package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestBrowsersTrustTheAuthorityForNoOtherSite(t *testing.T) {
	dir := t.TempDir()
	must(0, Issue(dir, []string{"control.example", "*.gateways.example", "192.0.2.1"}))(t)
	roots := must(loadPool(filepath.Join(dir, string(Monitor)), AuthorityFile))(t)
	node := must(loadIdentity(filepath.Join(dir, string(Node))))(t).certificate.Leaf
	for _, host := range []string{"localhost", "::1", "control.example", "a.gateways.example", "192.0.2.1"} {
		must(node.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}))(t)
	}
	authority := must(loadOrCreateAuthority(filepath.Join(dir, authorityDir), "cluster"))(t)
	for _, host := range []string{"bank.example", "192.0.2.2"} {
		certificate, key, err := sign(roleTemplate(Node, []string{host}), &authority)
		must(0, err)(t)
		_, err = must(tls.X509KeyPair(certificate, key))(t).Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host})
		wantError(t, err, "not permitted")
	}
}

func TestCertificateOfAFolderThatWasMovedAwayIsRevoked(t *testing.T) {
	for _, byEarlierRelease := range []bool{false, true} {
		dir, moved := t.TempDir(), filepath.Join(t.TempDir(), "moved")
		must(0, errors.Join(Issue(dir, nil), os.Rename(filepath.Join(dir, string(Application)), moved)))(t)
		wantError(t, Revoke(dir), "have been renewed")
		if byEarlierRelease {
			must(0, errors.Join(os.Remove(filepath.Join(dir, authorityDir, issuedFile)), Issue(dir, nil)))(t)
			wantError(t, Revoke(dir), "stays good")
			continue
		}
		must(0, errors.Join(Issue(dir, nil), Revoke(dir)))(t)
		node := must(loadIdentity(filepath.Join(dir, string(Node))))(t)
		wantError(t, node.refuseRevoked(must(loadIdentity(moved))(t).certificate.Leaf), "revoked")
	}
}

func TestRevokedCertificateIsTrustedAsNoServer(t *testing.T) {
	dir := t.TempDir()
	must(0, Issue(dir, nil))(t)
	leaked := must(loadIdentity(filepath.Join(dir, string(Node))))(t).certificate.Leaf
	must(0, errors.Join(Issue(dir, nil), Revoke(dir)))(t)
	for _, role := range allRoles {
		caller := must(Load(filepath.Join(dir, string(role))))(t).TLS()
		wantError(t, caller.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaked}}), "revoked")
	}
	var verdict error
	roots := must(loadPool(filepath.Join(dir, string(Monitor)), AuthorityFile))(t)
	if _, err := leaked.Verify(x509.VerifyOptions{Roots: roots, DNSName: "localhost"}); err == nil {
		verdict = errors.New("the certificate is trusted")
	}
	knownbug.Expect(t, "a browser knows of no revocation", "is trusted", verdict)
}
