package transport

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	authorityDir = "authority"
	// Each of these files in it has an authority's certificate and key.
	clusterKeyFile, applicationKeyFile = "cluster.pem", "application.pem"

	day           = 24 * time.Hour
	authorityLife = 20 * 365 * day
	// certificateLife stays under 825 days, past which Apple's systems refuse a server.
	certificateLife = 2 * 365 * day
)

var loopbackHosts = []string{"localhost", "127.0.0.1", "::1"}

var hostName = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// Issue makes a folder in dir for each role, and the folder authority, which
// holds the keys that sign them. Hosts are the names and IP addresses, besides
// loopback, under which browsers and curl can verify a node. Issuing again in the
// same dir renews the certificates, keeps the authority and the secret, and readies Revoke.
func Issue(dir string, hosts []string) error {
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !hostName.MatchString(host) {
			return fmt.Errorf("%q is not a host name or an IP address; leave out any scheme and port", host)
		}
	}
	keys := filepath.Join(dir, authorityDir)
	_, err := os.Stat(keys)
	renews := !errors.Is(err, os.ErrNotExist)
	if _, err := os.Stat(filepath.Join(dir, string(Node))); err == nil && !renews {
		return fmt.Errorf("%s has credentials but no %s folder; put that back to renew them, or use an empty folder", dir, authorityDir)
	}
	current, err := loadOrCreateAuthorities(keys, nil)
	if err != nil {
		return err
	} else if !renews {
		_, err = fillFolders(dir, hosts, nil, current)
		return err
	}
	next, err := loadOrCreateAuthorities(filepath.Join(keys, nextDir), current)
	if err != nil {
		return err
	}
	spared, err := readIfAny(filepath.Join(keys, sparedFile))
	if err != nil {
		return err
	}
	issued, err := fillFolders(dir, hosts, spared, current, next)
	if err != nil {
		return err
	}
	return writePrivate(filepath.Join(keys, nextDir, sparedFile), issued, os.Rename)
}

// authorities sign one generation of certificates.
type authorities struct{ cluster, applications tls.Certificate }

// fillFolders gives each role a certificate from the first authorities, and returns those. The folders trust all the authorities, and the spared certificates.
func fillFolders(dir string, hosts []string, spared []byte, trusted ...*authorities) (issued []byte, err error) {
	secret, err := loadOrCreate(filepath.Join(dir, authorityDir, secretFile), newSecretFile)
	if err != nil {
		return nil, err
	}
	var cluster, applications, confined []byte
	for _, a := range trusted {
		cluster, applications = append(cluster, certificatePEM(a.cluster.Leaf.Raw)...), append(applications, certificatePEM(a.applications.Leaf.Raw)...)
		more, err := confinedTo(hosts, a.cluster)
		if err != nil {
			return nil, err
		}
		confined = append(confined, more...)
	}
	certificates, err := parseCertificates(spared)
	if err != nil {
		return nil, err
	}
	for _, c := range certificates {
		if role := roleOf(c); role == Application || role == Monitor {
			applications = append(applications, certificatePEM(c.Raw)...)
		} else {
			cluster, confined = append(cluster, certificatePEM(c.Raw)...), append(confined, certificatePEM(c.Raw)...)
		}
	}
	for _, role := range allRoles {
		files, signer := map[string][]byte{AuthorityFile: cluster}, &trusted[0].cluster
		switch role {
		case Node:
			files[applicationAuthorityFile], files[secretFile] = applications, secret
		case Application:
			signer = &trusted[0].applications
		case Monitor:
			signer, files[AuthorityFile] = &trusted[0].applications, confined
		}
		if files[CertificateFile], files[KeyFile], err = sign(roleTemplate(role, hosts), signer); err != nil {
			return nil, err
		}
		issued = append(issued, files[CertificateFile]...)
		for name, content := range files {
			if err := writePrivate(filepath.Join(dir, string(role), name), content, os.Rename); err != nil {
				return nil, err
			}
		}
	}
	return issued, nil
}

// loadOrCreateAuthorities gives successors the names of those before them, since a client shows only a certificate whose issuer the server names.
func loadOrCreateAuthorities(dir string, before *authorities) (a *authorities, err error) {
	name := func(kind string) pkix.Name {
		return pkix.Name{CommonName: "Tidemark " + kind + " authority " + rand.Text()[:8]}
	}
	a = new(authorities)
	cluster, applications := name("cluster"), name("application")
	if before != nil {
		cluster, applications = before.cluster.Leaf.Subject, before.applications.Leaf.Subject
	}
	if a.cluster, err = loadOrCreateAuthority(filepath.Join(dir, clusterKeyFile), cluster); err == nil {
		a.applications, err = loadOrCreateAuthority(filepath.Join(dir, applicationKeyFile), applications)
	}
	return a, err
}

func loadOrCreateAuthority(path string, name pkix.Name) (tls.Certificate, error) {
	both, err := loadOrCreate(path, func() ([]byte, error) {
		certificate, key, err := sign(&x509.Certificate{
			Subject: name, NotAfter: time.Now().Add(authorityLife), KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
		}, nil)
		return slices.Concat(certificate, key), err
	})
	if err != nil {
		return tls.Certificate{}, err
	}
	authority, err := tls.X509KeyPair(both, both)
	if err != nil {
		return authority, fmt.Errorf("%s: %w", path, err)
	}
	return authority, nil
}

// confinedTo returns an authority's certificate for browsers, which vouches for no site but the nodes.
func confinedTo(hosts []string, authority tls.Certificate) ([]byte, error) {
	template, node := *authority.Leaf, roleTemplate(Node, hosts)
	template.SerialNumber, template.PermittedDNSDomainsCritical = nil, true
	for _, name := range node.DNSNames {
		template.PermittedDNSDomains = append(template.PermittedDNSDomains, strings.TrimPrefix(name, "*."))
	}
	for _, ip := range node.IPAddresses {
		if short := ip.To4(); short != nil {
			ip = short
		}
		template.PermittedIPRanges = append(template.PermittedIPRanges, &net.IPNet{IP: ip, Mask: net.CIDRMask(8*len(ip), 8*len(ip))})
	}
	certificate, err := x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, authority.PrivateKey)
	return certificatePEM(certificate), err
}

func roleTemplate(role Role, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "tidemark-" + string(role), OrganizationalUnit: []string{string(role)}},
		NotAfter: time.Now().Add(certificateLife), KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role != Node {
		return template
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, host := range slices.Concat(loopbackHosts, hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// sign makes a key and its certificate, which signs itself if signer is nil.
func sign(template *x509.Certificate, signer *tls.Certificate) (certificate, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	template.NotBefore, template.BasicConstraintsValid = time.Now().Add(-day), true
	if certificate, err = x509.CreateCertificate(rand.Reader, template, signer.Leaf, private.Public(), signer.PrivateKey); err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return certificatePEM(certificate), keyPEM(key), err
}

func keyPEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
