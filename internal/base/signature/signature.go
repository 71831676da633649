// Package signature signs a file's SHA-256 with an ECDSA or RSA key, in the form of `openssl dgst -sha256`.
package signature

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
)

// Suffix ends the name of a file's signature.
const Suffix = ".sig"

// firstKey returns the first block of a PEM file that one of some parsers takes.
func firstKey(path, wanted string, parsers map[string]func([]byte) (any, error)) (any, error) {
	rest, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(rest); block != nil; block, rest = pem.Decode(rest) {
		if parse := parsers[block.Type]; parse != nil {
			key, err := parse(block.Bytes)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s holds no %s in PEM form", path, wanted)
}

// LoadSigner reads a private key.
func LoadSigner(path string) (crypto.Signer, error) {
	key, err := firstKey(path, "unencrypted private key", map[string]func([]byte) (any, error){
		"PRIVATE KEY":     x509.ParsePKCS8PrivateKey,
		"EC PRIVATE KEY":  func(der []byte) (any, error) { return x509.ParseECPrivateKey(der) },
		"RSA PRIVATE KEY": func(der []byte) (any, error) { return x509.ParsePKCS1PrivateKey(der) },
	})
	switch key := key.(type) {
	case nil:
		return nil, err
	case *ecdsa.PrivateKey:
		return key, nil
	case *rsa.PrivateKey:
		return key, nil
	}
	return nil, fmt.Errorf("%s holds neither an ECDSA nor an RSA key", path)
}

func digestOf(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hash.Sum(nil), err
}

// Sign returns the signature of a file.
func Sign(signer crypto.Signer, path string) ([]byte, error) {
	digest, err := digestOf(path)
	if err != nil {
		return nil, err
	}
	return signer.Sign(rand.Reader, digest, crypto.SHA256)
}

// ErrMismatch says that a signature does not fit.
var ErrMismatch = errors.New("the signature does not match: the file has been changed, or another key has signed it")

// Verify checks the signature beside a file against a public key, or the key of a certificate.
func Verify(path, keyPath string) error {
	key, err := firstKey(keyPath, "public key or certificate", map[string]func([]byte) (any, error){
		"PUBLIC KEY": x509.ParsePKIXPublicKey,
		"CERTIFICATE": func(der []byte) (any, error) {
			certificate, err := x509.ParseCertificate(der)
			if err != nil {
				return nil, err
			}
			return certificate.PublicKey, nil
		},
	})
	if err != nil {
		return err
	}
	digest, err := digestOf(path)
	if err != nil {
		return err
	}
	signature, err := os.ReadFile(path + Suffix)
	if err != nil {
		return fmt.Errorf("read the signature: %w", err)
	}
	switch key := key.(type) {
	case *ecdsa.PublicKey:
		if ecdsa.VerifyASN1(key, digest, signature) {
			return nil
		}
	case *rsa.PublicKey:
		if rsa.VerifyPKCS1v15(key, crypto.SHA256, digest, signature) == nil {
			return nil
		}
	}
	return ErrMismatch
}
