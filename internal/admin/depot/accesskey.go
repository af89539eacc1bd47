package depot

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// accessKey signs a bucket's requests.
type accessKey struct {
	*credentials.Credentials
	inFile bool // So it can be replaced while the process runs.
}

// findAccessKey prefers the variables to the file, as Amazon's tools do.
func findAccessKey(getenv func(name string) string) (accessKey, error) {
	id, secret := getenv("AWS_ACCESS_KEY_ID"), getenv("AWS_SECRET_ACCESS_KEY")
	if id != "" && secret != "" {
		return accessKey{Credentials: credentials.NewStaticV4(id, secret, getenv("AWS_SESSION_TOKEN"))}, nil
	}
	file := getenv("AWS_SHARED_CREDENTIALS_FILE")
	if file == "" {
		return accessKey{}, errors.New("an s3:// URL needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE")
	}
	profile := cmp.Or(getenv("AWS_PROFILE"), "default")
	key := credentials.New(&keyFile{FileAWSCredentials: credentials.FileAWSCredentials{Filename: file, Profile: profile}})
	_, err := key.GetWithContext(nil)
	return accessKey{Credentials: key, inFile: true}, err
}

// keyFile is read for each request. While it is being rewritten, the last key holds.
type keyFile struct {
	credentials.FileAWSCredentials
	last credentials.Value
}

func (f *keyFile) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	// The library's error could quote a line with the secret.
	if found, err := f.FileAWSCredentials.RetrieveWithCredContext(cc); err == nil && found.AccessKeyID != "" {
		f.last = found
	}
	if f.last.AccessKeyID == "" {
		return f.last, fmt.Errorf("cannot read an access key for the profile %q from %s", f.Profile, f.Filename)
	}
	return f.last, nil
}
