package transport

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Role is what a credential may do. It is the certificate's organizational unit.
type Role string

// The roles.
const (
	Node        Role = "node"
	Operator    Role = "operator"
	Application Role = "application"
	// Monitor may look at the page and the metrics, and call no API.
	Monitor Role = "monitor"
)

var allRoles = []Role{Node, Operator, Application, Monitor}

// The files of a role's folder. Applications and monitors have an authority of
// their own, so that a server which checks no role, such as etcd, still refuses them.
const (
	CertificateFile = "cert.pem"
	KeyFile         = "key.pem"
	// AuthorityFile signs nodes and operators.
	AuthorityFile = "ca.pem"

	applicationAuthorityFile = "application-ca.pem" // in the node's folder only
	secretFile               = "secret.key"         // likewise
)

type identity struct {
	dir         string
	role        Role
	certificate tls.Certificate
	cluster     *x509.CertPool // signs nodes and operators
	everyone    *x509.CertPool // and applications and monitors
	secret      *Secret
	revoked     []x509.RevocationListEntry
}

func roleOf(certificate *x509.Certificate) Role {
	return Role(strings.Join(certificate.Subject.OrganizationalUnit, ","))
}

// Load returns a Network with the credentials in one of the folders that Issue made.
func Load(dir string) (*Network, error) {
	id, err := loadIdentity(dir)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w; name the node, operator, application or monitor folder that `tidemark credentials` made", err)
	}
	if err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", dir, err)
	}
	return &Network{identity: id}, nil
}

func loadIdentity(dir string) (id *identity, err error) {
	id = &identity{dir: dir}
	if id.certificate, err = tls.LoadX509KeyPair(filepath.Join(dir, CertificateFile), filepath.Join(dir, KeyFile)); err != nil {
		return nil, err
	}
	if id.role = roleOf(id.certificate.Leaf); !slices.Contains(allRoles, id.role) {
		return nil, fmt.Errorf("the certificate has the unknown role %q", id.role)
	}
	if id.cluster, err = loadPool(dir, AuthorityFile); err != nil {
		return nil, err
	}
	if err := id.loadRevoked(); err != nil {
		return nil, err
	}
	if id.role != Node {
		return id, nil
	}
	if err := id.verifyNode(id.certificate.Leaf); err != nil {
		return nil, err
	}
	if id.everyone, err = loadPool(dir, AuthorityFile, applicationAuthorityFile); err != nil {
		return nil, err
	}
	id.secret, err = loadSecret(filepath.Join(dir, secretFile))
	return id, err
}

func loadPool(dir string, names ...string) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return nil, err
		}
		if !pool.AppendCertsFromPEM(content) {
			return nil, fmt.Errorf("%s holds no certificate", name)
		}
	}
	return pool, nil
}

func (id *identity) verifyNode(certificate *x509.Certificate) error {
	if role := roleOf(certificate); role != Node {
		return fmt.Errorf("the server has the role %q, not %q", role, Node)
	}
	_, err := certificate.Verify(x509.VerifyOptions{Roots: id.cluster})
	return cmp.Or(err, id.refuseRevoked(certificate))
}

func (id *identity) serverTLS(clients *x509.CertPool) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{id.certificate},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: clients, VerifyConnection: id.refuseRevokedCaller,
	}
}

// TLS returns the configuration for calling a node, or nil without credentials.
func (n *Network) TLS() *tls.Config {
	if n.identity == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{n.identity.certificate},
		// This turns off the check by host name; VerifyConnection takes its place.
		InsecureSkipVerify: true,
		VerifyConnection:   func(state tls.ConnectionState) error { return n.identity.verifyNode(state.PeerCertificates[0]) },
	}
}

// ServerTLS returns the configuration for serving nodes and operators, or nil without credentials.
func (n *Network) ServerTLS() *tls.Config {
	if n.identity == nil {
		return nil
	}
	return n.identity.serverTLS(n.identity.cluster)
}

// Secret returns the key that all nodes share, or nil without a node's credentials.
func (n *Network) Secret() *Secret {
	if n.identity == nil {
		return nil
	}
	return n.identity.secret
}
