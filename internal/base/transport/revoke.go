package transport

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// Browsers and curl read no list of revoked certificates, so revoking replaces the authorities. A renewal has the folders trust
// their successors too. Revoke then signs with those alone, and spares that renewal's certificates by naming each in the
// files of trust. So the holders of one step's folders work with those of the next, and can be restarted one at a time.

const (
	// nextDir, in the authority's folder, has the successors.
	nextDir = "next"
	// sparedFile has the certificates that the last revocation spared, and in nextDir those that the next one will.
	sparedFile = "spared.pem"
	// revokedFile, in a role's folder, lists what v0.6.0 has revoked.
	revokedFile = "revoked.crl"
)

var errRevoked = errors.New("the certificate has been revoked")

func readIfAny(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return content, err
}

func parseCertificates(content []byte) (all []*x509.Certificate, _ error) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", sparedFile, err)
		}
		all = append(all, certificate)
	}
	return all, nil
}

// Revoke has each role's folder in dir refuse every certificate from before the last renewal. If it fails, it can be run again.
func Revoke(dir string) error {
	keys := filepath.Join(dir, authorityDir)
	next := filepath.Join(keys, nextDir)
	spared, err := os.ReadFile(filepath.Join(next, sparedFile))
	if err != nil {
		return fmt.Errorf("only certificates that have been renewed can be revoked: run the command without --revoke, and hand out those folders first: %w", err)
	}
	hosts, err := hostsOf(spared)
	if err != nil {
		return err
	}
	successors, err := loadOrCreateAuthorities(next, nil)
	if err != nil {
		return err
	} else if _, err := fillFolders(dir, hosts, spared, successors); err != nil {
		return err
	}
	for _, name := range []string{clusterKeyFile, applicationKeyFile, sparedFile} {
		content, err := os.ReadFile(filepath.Join(next, name))
		if err == nil {
			err = writePrivate(filepath.Join(keys, name), content, os.Rename)
		}
		if err != nil {
			return err
		}
	}
	// The folder goes whole, since a key that stayed there would succeed itself.
	used := next + ".used"
	return errors.Join(os.RemoveAll(used), os.Rename(next, used), os.RemoveAll(used))
}

// hostsOf returns those that a renewal was given.
func hostsOf(issued []byte) (hosts []string, _ error) {
	certificates, err := parseCertificates(issued)
	for _, c := range certificates {
		hosts = append(hosts, c.DNSNames...)
		for _, ip := range c.IPAddresses {
			hosts = append(hosts, ip.String())
		}
	}
	return slices.DeleteFunc(hosts, func(host string) bool { return slices.Contains(loopbackHosts, host) }), err
}

func (id *identity) loadRevoked() error {
	signed, err := readIfAny(filepath.Join(id.dir, revokedFile))
	if signed == nil {
		return err
	}
	list, err := x509.ParseRevocationList(signed)
	if err != nil {
		return fmt.Errorf("%s: %w", revokedFile, err)
	}
	id.revoked = list.RevokedCertificateEntries
	return nil
}

func (id *identity) refuseRevoked(certificate *x509.Certificate) error {
	if slices.ContainsFunc(id.revoked, func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(certificate.SerialNumber) == 0 }) {
		return errRevoked
	}
	return nil
}

func (id *identity) refuseRevokedCaller(state tls.ConnectionState) error {
	return id.refuseRevoked(state.PeerCertificates[0])
}

// RevokedFile returns the path of the list of revoked certificates that goes with PeerCredentials, or "".
func (n *Network) RevokedFile() string {
	if n.identity == nil || n.identity.revoked == nil {
		return ""
	}
	return filepath.Join(n.identity.dir, revokedFile)
}
