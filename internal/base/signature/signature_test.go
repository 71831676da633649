package signature

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func write(t *testing.T, path string, content []byte) string {
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func files(t *testing.T, key crypto.Signer) (private, public string) {
	return write(t, filepath.Join(t.TempDir(), "key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})),
		write(t, filepath.Join(t.TempDir(), "public"), pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: must(x509.MarshalPKIXPublicKey(key.Public()))}))
}

func TestSignatureFitsOnlyItsFileAndKey(t *testing.T) {
	_, stranger := files(t, must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))
	for _, key := range []crypto.Signer{must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must(rsa.GenerateKey(rand.Reader, 2048))} {
		private, public := files(t, key)
		report := write(t, filepath.Join(t.TempDir(), "report"), []byte(`{"drift":1}`))
		write(t, report+Suffix, must(Sign(must(LoadSigner(private)), report)))
		if err := Verify(report, public); err != nil {
			t.Errorf("%T: %v", key, err)
		}
		if err := Verify(report, stranger); !errors.Is(err, ErrMismatch) {
			t.Errorf("%T: another key gives %v", key, err)
		}
		if err := Verify(write(t, report, []byte(`{"drift":0}`)), public); !errors.Is(err, ErrMismatch) {
			t.Errorf("%T: a changed file gives %v", key, err)
		}
	}
}

func TestOtherKeysCannotSign(t *testing.T) {
	private, public := files(t, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	for _, path := range []string{private, public, private + ".missing"} {
		if _, err := LoadSigner(path); err == nil {
			t.Errorf("%s is taken", path)
		}
	}
}
