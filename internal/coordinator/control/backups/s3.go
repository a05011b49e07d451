package backups

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"

	"github.com/rivermark/sketchmon/internal/api"
)

// objectTimeout allows the largest block a link of 100 kB/s, and listTimeout allows the names of 10 TB of blocks 3,000 a second.
const objectTimeout, listTimeout = 5 * time.Minute, 30 * time.Minute

// location is a parsed Config.URL.
type location struct {
	host, bucket, prefix, region string
	isEncrypted                  bool
}

func parseLocation(text string) (location, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.User != nil {
		return location{}, errors.New("backups.url is malformed or has a password, which belongs in backups.credentials_file")
	}
	l := location{host: parsed.Host, region: parsed.Query().Get("region"), isEncrypted: parsed.Scheme == "https"}
	l.bucket, l.prefix, _ = strings.Cut(strings.Trim(parsed.Path, "/"), "/")
	if l.host == "" || l.bucket == "" || !l.isEncrypted && parsed.Scheme != "http" {
		return l, fmt.Errorf("backups.url %q is not of the form https://s3.eu-central-1.amazonaws.com/BUCKET/PREFIX", text)
	}
	if !l.isEncrypted && !api.IsLoopbackHost(l.host) {
		return l, fmt.Errorf("backups.url %q needs https, since a backup has secrets", text)
	}
	return l, nil
}

type s3Bucket struct {
	location
	client *minio.Client
}

func openS3Bucket(text, credentialsFile string) (bucket, error) {
	l, err := parseLocation(text)
	if err != nil {
		return nil, err
	}
	keys := credentials.NewEnvAWS()
	if credentialsFile != "" {
		if keys, err = readCredentials(credentialsFile); err != nil {
			return nil, err
		}
	}
	if key, err := keys.GetWithContext(nil); err != nil || key.AccessKeyID == "" || key.SecretAccessKey == "" {
		return nil, errors.New("backups.url needs aws_access_key_id and aws_secret_access_key in backups.credentials_file, or those variables in upper case in the environment")
	}
	client, err := minio.New(l.host, &minio.Options{Creds: keys, Secure: l.isEncrypted, Region: l.region})
	return s3Bucket{l, client}, err
}

// readCredentials keeps a # or ; within a value, as the AWS command line does and the client library does not.
func readCredentials(path string) (*credentials.Credentials, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read backups.credentials_file: %w", err)
	}
	file, err := ini.LoadSources(ini.LoadOptions{IgnoreInlineComment: true, IgnoreContinuation: true}, data)
	if err != nil || !file.HasSection("default") {
		// The parser's error quotes the malformed line, which may be the key.
		return nil, fmt.Errorf("backups.credentials_file %s must have the line [default], and then lines of the form NAME = VALUE", path)
	}
	values := file.Section("default").KeysHash()
	if values["credential_process"] != "" {
		return credentials.NewFileAWSCredentials(path, "default"), nil
	}
	return credentials.NewStaticV4(values["aws_access_key_id"], values["aws_secret_access_key"], values["aws_session_token"]), nil
}

func (b s3Bucket) putObject(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	// A bucket with Object Lock refuses an object without a checksum.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	_, err := b.client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (b s3Bucket) getObject(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	object, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
}

func (b s3Bucket) listObjects(ctx context.Context, prefix string) (names []string, _ error) {
	prefix = path.Join(b.prefix, prefix) + "/"
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, strings.TrimPrefix(object.Key, prefix))
	}
	// The iterator ends without an error when ctx does.
	return names, ctx.Err()
}

func (b s3Bucket) deleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	return b.client.RemoveObject(ctx, b.bucket, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
}
