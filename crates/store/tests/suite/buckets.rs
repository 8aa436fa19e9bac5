//! Stores in buckets, on servers that the tests start. Every client gets an endpoint and keys, so none
//! asks a metadata service.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    ops::Range,
    process::{Child, Command},
    time::{Duration, Instant},
};

use spareline_protocol::Step;
use spareline_store::{RateLimit, Store, StoreError};
use tempfile::{TempDir, tempdir};

use crate::{
    RUN,
    durable::{exercise, ranges_of},
    manifest, record, shard,
};

const USER: &str = "spareline";
/// It is valid Base64, as Azure demands.
const KEY: &str = "testtesttest";
const PATIENCE: Duration = Duration::from_secs(120);

struct Server {
    command: Command,
    process: Child,
    address: SocketAddr,
    folder: TempDir,
}

impl Server {
    /// `line` is the command, in which PORT stands for a free one.
    fn start(line: &str, environment: &[(&str, &str)]) -> io::Result<Self> {
        let (address, folder) = (TcpListener::bind("127.0.0.1:0")?.local_addr()?, tempdir()?);
        let line = line.replace("PORT", &address.port().to_string());
        let (mut words, log) = (line.split(' '), File::create(folder.path().join("log"))?);
        let mut command = Command::new(words.next().unwrap());
        command.args(words).envs(environment.iter().copied()).current_dir(&folder);
        let process = command.stdout(log.try_clone()?).stderr(log).spawn()?;
        let server = Self { command, process, address, folder };
        server.until("it listened", || TcpStream::connect(address).is_ok());
        Ok(server)
    }

    /// An emulator of S3, with one bucket.
    fn moto() -> Option<Self> {
        let Ok(moto) = Self::start("moto_server -H 127.0.0.1 -p PORT", &[]) else {
            assert!(std::env::var_os("CI").is_none(), "moto_server is not on PATH");
            // Past the test harness, which would swallow it.
            let hint = "Put moto_server on PATH (pip install 'moto[server]')";
            let message = format!("\nSKIPPED: buckets are NOT tested. {hint}.\n");
            io::stderr().write_all(message.as_bytes()).unwrap();
            return None;
        };
        moto.put("bucket", &[]);
        Some(moto)
    }

    /// A real S3 server, with its `data` in this folder. It speaks TLS if `certs` there has a key.
    fn minio(folder: &str) -> Self {
        let environment = [
            ("MINIO_ROOT_USER", USER),
            ("MINIO_ROOT_PASSWORD", KEY),
            ("MINIO_UPDATE", "off"),
            ("MINIO_BROWSER", "off"),
        ];
        let line = format!(
            "minio server --address 127.0.0.1:PORT --certs-dir {folder}/certs {folder}/data"
        );
        Self::start(&line, &environment).expect("no MinIO")
    }

    fn until(&self, what: &str, holds: impl Fn() -> bool) {
        let began = Instant::now();
        while !holds() {
            assert!(began.elapsed() < PATIENCE, "waited in vain until {what}:\n{}", self.log());
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn curl(&self, path: &str, options: &[&str]) -> bool {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--fail", "--noproxy", "*"]).args(options);
        curl.arg(format!("http://{}/{path}", self.address)).output().unwrap().status.success()
    }

    fn put(&self, path: &str, options: &[&str]) {
        self.until("it had a bucket", || self.curl(path, &[&["-X", "PUT"], options].concat()));
    }

    fn log(&self) -> String {
        fs::read_to_string(self.folder.path().join("log")).unwrap()
    }

    fn kill(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }

    fn open(&self, location: &str) -> Store {
        let url = format!("http://{}", self.address);
        let account = format!("{url}/{USER}");
        let settings: &[_] = match &location[..2] {
            "s3" => &[
                ("AWS_ENDPOINT_URL_S3", url.as_str()),
                ("AWS_ACCESS_KEY_ID", USER),
                ("AWS_SECRET_ACCESS_KEY", KEY),
                ("AWS_REGION", "us-east-1"),
            ],
            "gs" => &[("GOOGLE_BASE_URL", url.as_str()), ("GOOGLE_BEARER_TOKEN", KEY)],
            _ => &[
                ("AZURE_STORAGE_ENDPOINT", account.as_str()),
                ("AZURE_STORAGE_ACCOUNT_NAME", USER),
                ("AZURE_STORAGE_ACCOUNT_KEY", KEY),
            ],
        };
        Store::open_with(location, settings).unwrap()
    }

    /// Takes a server with an empty bucket named `bucket`, and leaves it dead.
    async fn exercise(&mut self, scheme: &str) {
        let store = self.open(&format!("{scheme}://bucket/some/prefix"));
        exercise(&store).await;
        let [missing, empty] =
            ["missing", "bucket/another/prefix"].map(|it| self.open(&format!("{scheme}://{it}")));
        assert!(matches!(missing.runs().await, Err(StoreError::Unavailable(_))));
        for absent in [missing, empty] {
            let verdict = absent.check_present(RUN, &[Step(3)]).await;
            assert!(matches!(verdict, Err(StoreError::Unavailable(_))), "{verdict:?}");
        }
        self.kill();
        assert!(matches!(store.manifest(RUN, Step(3)).await, Err(StoreError::Unavailable(_))));
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
    }
}

#[tokio::test]
async fn foreign_objects_with_odd_keys_hide_no_checkpoint() {
    let Some(moto) = Server::moto() else { return };
    let (store, (shard, snapshot)) = (moto.open("s3://bucket/runs"), shard(3, 100));
    store.write_record(&record()).await.unwrap();
    store
        .upload(RUN, &shard, ranges_of(snapshot.bytes.clone()), &RateLimit::unlimited())
        .await
        .unwrap();
    for folder in ["runs".into(), format!("runs/{RUN}"), format!("runs/{RUN}/step-000000000003")] {
        for name in ["/notes.txt", "a%09b"] {
            moto.put(&format!("bucket/{folder}/{name}"), &[]);
        }
    }
    store.publish(&manifest(shard), &[], None).await.unwrap();
    assert_eq!(store.runs().await.unwrap(), [RUN]);
    assert_eq!(store.steps(RUN).await.unwrap(), [Step(3)]);
}

#[tokio::test]
async fn an_s3_bucket_is_a_store_that_needs_no_bulk_deletes() {
    let Some(mut moto) = Server::moto() else { return };
    moto.exercise("s3").await;
    let log = moto.log();
    assert!(log.contains("DELETE /bucket/some/prefix") && !log.contains("?delete"), "{log}");
}

#[tokio::test]
async fn a_prefix_is_taken_as_it_is_unless_the_store_has_begun_under_its_encoded_form() {
    let Some(moto) = Server::moto() else { return };
    moto.open("s3://bucket/~lab//läufe/").write_record(&record()).await.unwrap();
    let request = format!("/bucket/~lab/läufe/{RUN}/run.json");
    moto.until("it logged the write", || moto.log().contains("run.json"));
    assert!(moto.log().replace("%C3%A4", "ä").contains(&request), "{}", moto.log());

    moto.open("s3://bucket/%7Eold").write_record(&record()).await.unwrap();
    assert_eq!(moto.open("s3://bucket/~old").record(RUN).await.unwrap(), Some(record()));
    exercise(&moto.open("s3://bucket/~ü%41[#]")).await;
}

/// Passes on 10 kB a second in each direction of each connection.
fn narrow_link_to(server: SocketAddr) -> SocketAddr {
    let trickle = |mut from: TcpStream, mut to: TcpStream| {
        std::thread::spawn(move || {
            let mut block = [0; 1000];
            while let Ok(count @ 1..) = from.read(&mut block)
                && to.write_all(&block[..count]).is_ok()
            {
                std::thread::sleep(Duration::from_millis(100));
            }
        })
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(server).unwrap();
            trickle(client.try_clone().unwrap(), server.try_clone().unwrap());
            trickle(server, client);
        }
    });
    address
}

#[tokio::test]
async fn a_request_that_keeps_moving_may_take_over_30_s() {
    let Some(mut moto) = Server::moto() else { return };
    let (wide, unlimited) = (moto.open("s3://bucket"), RateLimit::unlimited());
    moto.address = narrow_link_to(moto.address);
    let narrow = moto.open("s3://bucket");
    let [(old, old_file), (new, new_file)] = [1, 2].map(|step| shard(step, 320_000));
    wide.upload(RUN, &old, ranges_of(old_file.bytes.clone()), &unlimited).await.unwrap();
    let upload = narrow.upload(RUN, &new, ranges_of(new_file.bytes.clone()), &unlimited);
    let (uploaded, downloaded) = tokio::join!(upload, narrow.download(RUN, &old, &unlimited));
    uploaded.unwrap();
    assert_eq!(downloaded.unwrap(), old_file.bytes);
    assert_eq!(wide.download(RUN, &new, &unlimited).await.unwrap(), new_file.bytes);
}

/// Google's XML API has the same requests as S3, so moto can answer them.
#[tokio::test]
async fn a_bucket_of_googles_is_a_store() {
    let Some(mut moto) = Server::moto() else { return };
    moto.exercise("gs").await;
}

#[tokio::test]
#[ignore = "`make test-stores` runs it, with Azurite"]
async fn an_azure_container_is_a_store() {
    let line = "azurite-blob --blobHost 127.0.0.1 --blobPort PORT --disableTelemetry --loose \
                --skipApiVersionCheck";
    let accounts = format!("{USER}:{KEY}");
    let mut azurite = Server::start(line, &[("AZURITE_ACCOUNTS", &accounts)]).expect("no Azurite");
    let version = "x-ms-version:2023-11-03";
    let request =
        format!("PUT{}{version}\n/{USER}/{USER}/bucket\nrestype:container", "\n".repeat(12));
    let sign = r#"printf %s "$1" | openssl dgst -sha256 -binary -hmac "$(echo "$2" | base64 -d)" | base64"#;
    let signature = Command::new("sh").args(["-c", sign, "-", &request, KEY]).output().unwrap();
    let signature = String::from_utf8(signature.stdout).unwrap();
    let authorization = format!("Authorization: SharedKey {USER}:{}", signature.trim());
    azurite
        .put(&format!("{USER}/bucket?restype=container"), &["-H", version, "-H", &authorization]);
    azurite.exercise("az").await;
}

#[tokio::test]
#[ignore = "`make test-stores` runs it, with MinIO"]
async fn a_real_s3_server_that_is_killed_in_an_upload_loses_no_checkpoint() {
    let mut minio = Server::minio(".");
    let (user, payload) = (format!("{USER}:{KEY}"), "x-amz-content-sha256: UNSIGNED-PAYLOAD");
    minio.put("bucket", &["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", &user, "-H", payload]);
    let (store, rate_limit) = (minio.open("s3://bucket/killed"), &RateLimit::unlimited());
    let [(old, old_bytes), (new, new_bytes)] =
        [1, 2].map(|step| shard(step, 50_000_000)).map(|(shard, it)| (shard, it.bytes));
    store.upload(RUN, &old, ranges_of(old_bytes.clone()), rate_limit).await.unwrap();
    store.publish(&manifest(old), &[], None).await.unwrap();

    let read = ranges_of(new_bytes.clone());
    let read_and_kill = |range: Range<u64>| {
        if range.start > new.size_bytes / 2 {
            minio.kill();
        }
        read(range)
    };
    let cut_off = store.upload(RUN, &new, read_and_kill, rate_limit).await;
    assert!(matches!(cut_off, Err(StoreError::Unavailable(_))), "{cut_off:?}");
    minio.process = minio.command.spawn().unwrap();
    minio.until("it was back", || minio.curl("minio/health/cluster", &[]));

    assert!(matches!(store.publish(&manifest(new), &[], None).await, Err(StoreError::Missing(_))));
    store.sweep(RUN, &[Step(2)], &[manifest(old).id()]).await.unwrap();
    assert!(store.download(RUN, &old, rate_limit).await.unwrap() == old_bytes);
    store.upload(RUN, &new, read, rate_limit).await.unwrap();
    store.publish(&manifest(new), &[], None).await.unwrap();
    store.sweep(RUN, &[Step(2)], &[manifest(old).id()]).await.unwrap();
    assert!(store.download(RUN, &new, rate_limit).await.unwrap() == new_bytes);
    assert_eq!(store.steps(RUN).await.unwrap(), [Step(2)]);
    minio.exercise("s3").await;
}

#[tokio::test]
#[ignore = "`make test-stores` runs it, with MinIO"]
async fn a_server_with_a_private_authority_is_trusted_only_with_aws_ca_bundle() {
    let folder = tempdir().unwrap();
    let prepare = "mkdir -p certs data/bucket && openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=s3 \
                   -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false \
                   -keyout certs/private.key -out certs/public.crt";
    let prepared = Command::new("sh").args(["-c", prepare]).current_dir(&folder).output().unwrap();
    assert!(prepared.status.success(), "{prepared:?}");
    let folder = folder.path().to_str().unwrap();
    let minio = Server::minio(folder);
    let (url, bundle) =
        (format!("https://{}", minio.address), format!("{folder}/certs/public.crt"));
    minio.until("it was ready", || {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--fail", "--noproxy", "*", "--cacert", &bundle]);
        curl.arg(format!("{url}/minio/health/cluster")).status().unwrap().success()
    });
    let open = |bundle: &str| {
        let settings = [
            ("AWS_ENDPOINT_URL_S3", url.as_str()),
            ("AWS_ACCESS_KEY_ID", USER),
            ("AWS_SECRET_ACCESS_KEY", KEY),
            ("AWS_CA_BUNDLE", bundle),
        ];
        Store::open_with("s3://bucket", &settings).unwrap()
    };
    exercise(&open(&bundle)).await;
    assert!(matches!(open("").runs().await, Err(StoreError::Unavailable(_))));
}
