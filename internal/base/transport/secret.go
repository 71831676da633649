package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const (
	secretBlock = "TIDEMARK SECRET V1"
	secretBytes = 32
	sealVersion = 1
)

// Secret seals what must not be stored in clear. Sealed bytes are a version
// byte, and then AES-256-GCM's random nonce, ciphertext and tag.
type Secret struct {
	aead cipher.AEAD
	// former, if set, opens what was sealed before aead took its place.
	former *Secret
}

// ErrOtherKey is the failure to open a sealed value.
var ErrOtherKey = errors.New("the value is damaged, or was sealed with another secret key; all nodes need the same one")

// Succeeding returns s as a Secret that also opens what the key in a file has sealed, if there is such a file.
func (s *Secret) Succeeding(path string) (*Secret, error) {
	former, err := loadSecret(path)
	if errors.Is(err, os.ErrNotExist) {
		return s, nil
	}
	return &Secret{aead: s.aead, former: former}, err
}

// LoadOrCreateSecret returns the key in a file, and makes the file if there is
// none. Processes that race to make it get the same key.
func LoadOrCreateSecret(path string) (*Secret, error) {
	if _, err := loadOrCreate(path, newSecretFile); err != nil {
		return nil, err
	}
	return loadSecret(path)
}

func newSecretFile() ([]byte, error) {
	key := make([]byte, secretBytes)
	_, err := rand.Read(key)
	return pem.EncodeToMemory(&pem.Block{Type: secretBlock, Bytes: key}), err
}

func loadSecret(path string) (*Secret, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, fmt.Errorf("%s holds no key", path)
	}
	if block.Type != secretBlock || len(block.Bytes) != secretBytes {
		return nil, fmt.Errorf("%s holds a %q of %d bytes, not a %q of %d", path, block.Type, len(block.Bytes), secretBlock, secretBytes)
	}
	key, err := aes.NewCipher(block.Bytes)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(key)
	return &Secret{aead: aead}, err
}

// Seal encrypts plain.
func (s *Secret) Seal(plain []byte) []byte {
	return s.aead.Seal([]byte{sealVersion}, nil, plain, []byte{sealVersion})
}

// Open returns what Seal was given.
func (s *Secret) Open(sealed []byte) ([]byte, error) {
	if len(sealed) == 0 {
		return nil, errors.New("the sealed value is empty")
	}
	if sealed[0] != sealVersion {
		return nil, fmt.Errorf("the sealed value has version %d, and this build reads only version %d", sealed[0], sealVersion)
	}
	plain, err := s.aead.Open(nil, nil, sealed[1:], sealed[:1])
	if err != nil && s.former != nil {
		return s.former.Open(sealed)
	} else if err != nil {
		return nil, ErrOtherKey
	}
	return plain, nil
}

// loadOrCreate returns a file's content. It never replaces a file.
func loadOrCreate(path string, create func() ([]byte, error)) ([]byte, error) {
	content, err := os.ReadFile(path)
	if !errors.Is(err, os.ErrNotExist) {
		return content, err
	}
	if content, err = create(); err != nil {
		return nil, err
	}
	if err := writePrivate(path, content, os.Link); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	return os.ReadFile(path)
}

// writePrivate durably writes a file that only its owner can read. Publish
// gives the whole file its name: os.Rename replaces, and os.Link does not.
func writePrivate(path string, content []byte, publish func(from, to string) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".partial")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
