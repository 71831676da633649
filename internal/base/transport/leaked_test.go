package transport

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"testing"
)

func TestBrowsersTrustTheAuthorityForNoOtherSite(t *testing.T) {
	dir := t.TempDir()
	must(0, Issue(dir, []string{"control.example", "*.gateways.example", "192.0.2.1"}))(t)
	roots := must(loadPool(filepath.Join(dir, string(Monitor)), AuthorityFile))(t)
	node := must(loadIdentity(filepath.Join(dir, string(Node))))(t).certificate.Leaf
	for _, host := range []string{"localhost", "::1", "control.example", "a.gateways.example", "192.0.2.1"} {
		must(node.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}))(t)
	}
	authority := must(loadOrCreateAuthorities(filepath.Join(dir, authorityDir), nil))(t).cluster
	for _, host := range []string{"bank.example", "192.0.2.2"} {
		certificate, key, err := sign(roleTemplate(Node, []string{host}), &authority)
		must(0, err)(t)
		_, err = must(tls.X509KeyPair(certificate, key))(t).Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host})
		wantError(t, err, "not permitted")
	}
}

// handshake has a role of one set of folders call a node of another.
func handshake(t *testing.T, callers string, role Role, nodes string) error {
	node := must(loadIdentity(filepath.Join(nodes, string(Node))))(t)
	listener := must(tls.Listen("tcp", "127.0.0.1:0", node.serverTLS(node.everyone)))(t)
	defer listener.Close()
	served := make(chan error, 1)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			defer conn.Close()
			err = conn.(*tls.Conn).HandshakeContext(t.Context())
		}
		served <- err
	}()
	conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))(t)
	defer conn.Close()
	err := tls.Client(conn, must(Load(filepath.Join(callers, string(role))))(t).TLS()).HandshakeContext(t.Context())
	return errors.Join(err, <-served)
}

// copyAfter returns the folders as a step has left them.
func copyAfter(t *testing.T, dir string, step error) string {
	copied := t.TempDir()
	must(0, errors.Join(step, os.CopyFS(copied, os.DirFS(dir))))(t)
	return copied
}

func TestCertificateOfAFolderThatWasMovedAwayIsRevoked(t *testing.T) {
	dir, moved := t.TempDir(), t.TempDir()
	must(0, errors.Join(Issue(dir, nil), os.Rename(filepath.Join(dir, string(Application)), filepath.Join(moved, string(Application)))))(t)
	wantError(t, Revoke(dir), "have been renewed")
	must(0, errors.Join(Issue(dir, nil), Revoke(dir)))(t)
	must(0, os.Rename(filepath.Join(dir, string(Application), AuthorityFile), filepath.Join(moved, string(Application), AuthorityFile)))(t)
	wantError(t, handshake(t, moved, Application, dir), "unknown authority")
	wantError(t, Revoke(dir), "have been renewed")
}

func TestRevokedCertificateIsTrustedAsNoServer(t *testing.T) {
	dir, hosts := t.TempDir(), []string{"control.example", "192.0.2.1"}
	leaked := []string{copyAfter(t, dir, Issue(dir, hosts))}
	for range 2 {
		renewed := copyAfter(t, dir, Issue(dir, hosts))
		revoked := copyAfter(t, dir, Revoke(dir))
		for _, role := range allRoles {
			verify := func(nodes, host string) error { // as a browser or curl does
				roots := must(loadPool(filepath.Join(dir, string(role)), AuthorityFile))(t)
				_, err := must(loadIdentity(filepath.Join(nodes, string(Node))))(t).certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host})
				return err
			}
			for _, host := range append(hosts, "localhost") {
				must(0, verify(revoked, host))(t)
			}
			for _, old := range leaked {
				wantError(t, verify(old, "localhost"), "unknown authority")
				wantError(t, handshake(t, dir, role, old), "unknown authority")
			}
		}
		leaked = append(leaked, renewed, revoked)
	}
}

func TestEachStepOfARevocationWorksWithTheOneBefore(t *testing.T) {
	dir := t.TempDir()
	renew := func() error { return Issue(dir, nil) }
	revoke := func() error { return Revoke(dir) }
	before := copyAfter(t, dir, renew())
	for _, step := range []func() error{renew, renew, revoke, renew, revoke} {
		after := copyAfter(t, dir, step())
		for _, role := range allRoles {
			must(0, errors.Join(handshake(t, before, role, after), handshake(t, after, role, before)))(t)
		}
		before = after
	}
}

func TestCertificateThatTheLastReleaseListedStaysRevoked(t *testing.T) {
	dir := t.TempDir()
	leaked := copyAfter(t, dir, Issue(dir, nil))
	authority := must(loadOrCreateAuthorities(filepath.Join(dir, authorityDir), nil))(t).cluster
	authority.Leaf.KeyUsage |= x509.KeyUsageCRLSign
	list := &x509.RevocationList{Number: big.NewInt(1), RevokedCertificateEntries: []x509.RevocationListEntry{{
		SerialNumber: must(loadIdentity(filepath.Join(leaked, string(Operator))))(t).certificate.Leaf.SerialNumber, RevocationTime: authority.Leaf.NotBefore,
	}}}
	signed := must(x509.CreateRevocationList(rand.Reader, list, authority.Leaf, authority.PrivateKey.(crypto.Signer)))(t)
	must(0, errors.Join(os.WriteFile(filepath.Join(dir, string(Node), revokedFile), signed, 0o600), Issue(dir, nil)))(t)
	wantError(t, handshake(t, leaked, Operator, dir), "revoked")
}
