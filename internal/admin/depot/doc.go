// Package depot keeps the files of a backup in a folder or in S3-compatible storage, and can encrypt them.
//
// backup and restore take s3://BUCKET/PREFIX in place of a folder. The bucket must exist. Credentials come from
// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN, and never from a machine's role. Without them, they
// come from the profile AWS_PROFILE in the file AWS_SHARED_CREDENTIALS_FILE, which is read for each request. backup
// needs the rights to list, read and write. To leave nothing behind it also deletes files, and lists and aborts
// unfinished uploads.
//
// A request that moves no byte for a minute is ended. A failure that may pass is waited out for a minute, and a
// download that breaks off goes on where it stopped. A file is called damaged only if it was read without a failure and
// is wrong, also at a second reading.
//
// With --key-file, every file is encrypted, and every later command needs the same key. It must have at least 20
// characters. Keep a copy apart from the backup, since nothing can be read without it. The files are in the age format.
// key.age holds their identity, with the key as its passphrase. Any key-*.age beside it holds another that files may
// need.
package depot
