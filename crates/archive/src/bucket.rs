//! What an archive in a bucket needs beyond the library: to tell a slow server from a hung one, and to notice the bucket's
//! settings that defeat it. The headers of ordinary answers show those, so that takes no further right.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use object_store::{
    ClientOptions, ObjectStore, ObjectStoreExt,
    client::{
        HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
    },
    path::Path,
};
use tokio::time::{Instant, timeout};

use crate::{Archive, Fault, root::ROOT};

/// The least that one request must move. Many packs may share a slow link.
const BYTES_A_SECOND: u64 = 16 << 10;

/// Cheap to clone.
#[derive(Clone, Debug)]
pub(crate) struct Bucket {
    /// How long it may answer nothing.
    patience: Duration,
    seen: Arc<Seen>,
}

/// What answers have shown since this was last looked at.
#[derive(Debug, Default)]
struct Seen {
    expiry: AtomicBool,
    delete_marker: AtomicBool,
}

impl Bucket {
    pub fn new(patience: Duration) -> Self {
        Self { patience, seen: Arc::default() }
    }

    /// The library shows nothing of a request's progress. So a large one gets its time only while a small one is answered.
    pub async fn patiently<T>(
        &self,
        store: &dyn ObjectStore,
        bytes: u64,
        request: impl Future<Output = T>,
    ) -> Result<T, Fault> {
        let (mut request, root) = (pin!(request), Path::from(ROOT));
        if let Ok(answer) = timeout(self.patience, &mut request).await {
            return Ok(answer);
        }
        let end = Instant::now() + Duration::from_secs(bytes / BYTES_A_SECOND);
        let hung = async {
            while Instant::now() < end && timeout(self.patience, store.head(&root)).await.is_ok() {
                tokio::time::sleep(self.patience).await;
            }
        };
        tokio::select! {
            biased;
            answer = request => Ok(answer),
            () = hung => Err(Fault::Store(format!("the bucket has not answered for {:?}", self.patience))),
        }
    }
}

impl Archive {
    /// Fails if an object that was read or written since the last call is due to expire.
    pub fn require_lasting(&self) -> Result<()> {
        ensure!(
            !self.bucket.as_ref().is_some_and(|it| it.seen.expiry.swap(false, Relaxed)),
            "a lifecycle rule of the bucket will erase the archive's objects, which even its newest points need; remove \
             that rule, since the archiver does its own pruning"
        );
        Ok(())
    }

    /// Whether the bucket has kept a version of an object that was `deleted`.
    pub(crate) async fn has_kept(&self, deleted: &Path) -> Result<bool, Fault> {
        let Some(bucket) = &self.bucket else { return Ok(false) };
        self.size_of(deleted).await.map(|_| bucket.seen.delete_marker.swap(false, Relaxed))
    }
}

impl HttpConnector for Bucket {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Watched(ReqwestConnector::default().connect(options)?, self.seen.clone())))
    }
}

#[derive(Debug)]
struct Watched(HttpClient, Arc<Seen>);

#[async_trait::async_trait]
impl HttpService for Watched {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Self(client, seen) = self;
        let response = client.execute(request).await?;
        let header = |name| response.headers().get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
        seen.expiry.fetch_or(header("x-amz-expiration").contains("expiry-date"), Relaxed);
        seen.delete_marker.fetch_or(header("x-amz-delete-marker") == "true", Relaxed);
        Ok(response)
    }
}
