package transport

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// revokedFile, in a role's folder, lists the revoked certificates of both authorities. There is none until Revoke.
	revokedFile = "revoked.crl"
	// replacedFile, in the authority's folder, has every certificate that a renewal has replaced.
	replacedFile = "replaced.pem"
	// issuedFile, beside it, has the present ones. v0.5.0 kept none.
	issuedFile = "issued.pem"
	// unlistedFile, beside it, names the roles whose replaced certificates are in neither.
	unlistedFile = "unlisted"
)

var errRevoked = errors.New("the certificate has been revoked")

func readIfAny(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return content, err
}

// note appends to a file in the authority's folder.
func note(dir, name string, more []byte) error {
	path := filepath.Join(dir, authorityDir, name)
	earlier, err := readIfAny(path)
	if err != nil {
		return err
	}
	return writePrivate(path, append(earlier, more...), os.Rename)
}

// noteReplaced begins a renewal.
func noteReplaced(dir string) error {
	path := filepath.Join(dir, authorityDir, issuedFile)
	issued, err := readIfAny(path)
	for i, listed := 0, issued != nil; !listed && i < len(allRoles) && err == nil; i++ {
		var certificate []byte
		if certificate, err = readIfAny(filepath.Join(dir, string(allRoles[i]), CertificateFile)); certificate == nil && err == nil {
			err = note(dir, unlistedFile, []byte(allRoles[i]+"\n"))
		}
		issued = append(issued, certificate...)
	}
	if err != nil {
		return err
	} else if err := note(dir, replacedFile, issued); err != nil {
		return err
	}
	return writePrivate(path, nil, os.Rename)
}

// Revoke has each role's folder in dir refuse the certificates that Issue has replaced. It is a step
// of its own, since old and new ones must work together until every holder has been restarted.
func Revoke(dir string) error {
	rest, err := os.ReadFile(filepath.Join(dir, authorityDir, replacedFile))
	if err != nil {
		return fmt.Errorf("only certificates that have been renewed can be revoked: %w", err)
	}
	authority, err := loadOrCreateAuthority(filepath.Join(dir, authorityDir), "cluster")
	if err != nil {
		return err
	}
	list := &x509.RevocationList{Number: big.NewInt(time.Now().UnixNano()), ThisUpdate: time.Now(), NextUpdate: authority.Leaf.NotAfter}
	for block, rest := pem.Decode(rest); block != nil; block, rest = pem.Decode(rest) {
		replaced, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: replaced.SerialNumber, RevocationTime: list.ThisUpdate})
	}
	signed, err := x509.CreateRevocationList(rand.Reader, list, asListSigner(*authority.Leaf), authority.PrivateKey.(crypto.Signer))
	for i := 0; i < len(allRoles) && err == nil; i++ {
		err = writePrivate(filepath.Join(dir, string(allRoles[i]), revokedFile), signed, os.Rename)
	}
	if err != nil {
		return err
	}
	unlisted, err := readIfAny(filepath.Join(dir, authorityDir, unlistedFile))
	if unlisted != nil {
		return fmt.Errorf("the old certificate of each of %v stays good, since an earlier release made it and its folder was gone at the renewal; "+
			"in %s, append that %s to %s, delete %s, and run this again", strings.Fields(string(unlisted)), filepath.Join(dir, authorityDir), CertificateFile, replacedFile, unlistedFile)
	}
	return err
}

// asListSigner adds a use that authorities are not made with. Nobody checks a list's signature: it is trusted as its folder is.
func asListSigner(authority x509.Certificate) *x509.Certificate {
	authority.KeyUsage |= x509.KeyUsageCRLSign
	return &authority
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
