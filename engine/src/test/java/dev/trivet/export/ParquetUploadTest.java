package dev.trivet.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.trivet.io.external.ObjectStore;
import dev.trivet.io.external.ObjectUpload;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class ParquetUploadTest {
  private static final class CanceledUpload implements ObjectUpload {
    private boolean isAborted;

    @Override
    public void appendBytes(ByteBuffer content) {
      throw new CancellationException();
    }

    @Override
    public Receipt finishUpload() {
      throw new CancellationException();
    }

    @Override
    public void abortUpload() {
      isAborted = true;
    }
  }

  /** Bug 3303. */
  @Test
  void failedFirstWriteAbortsTheUpload() {
    CanceledUpload upload = new CanceledUpload();
    ObjectStore store =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, _, _) -> upload);
    FileSchema schema =
        FileSchema.builder("trivet")
            .primitive("id", PhysicalType.INT32, RepetitionType.REQUIRED)
            .build();

    assertThatThrownBy(() -> new ParquetUpload(store, "part", schema, 1 << 20))
        .isInstanceOf(CancellationException.class);

    assertThat(upload.isAborted).isTrue();
  }
}
