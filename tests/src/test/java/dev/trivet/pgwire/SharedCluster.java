package dev.trivet.pgwire;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import java.nio.file.Path;
import org.assertj.core.util.Files;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Injects one small cluster that all test classes share. Each test uses its own table names. */
public final class SharedCluster implements ParameterResolver {
  private record Resource(Path directory, InProcessCluster cluster) implements AutoCloseable {
    static Resource start() {
      Path directory = Files.newTemporaryFolder().toPath();
      return new Resource(
          directory, InProcessCluster.start(directory, InProcessOptions.ofWorkers(3)));
    }

    @Override
    public void close() {
      cluster.close();
      Files.delete(directory.toFile());
    }
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == InProcessCluster.class;
  }

  @Override
  public InProcessCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .computeIfAbsent(Resource.class, _ -> Resource.start(), Resource.class)
        .cluster();
  }
}
